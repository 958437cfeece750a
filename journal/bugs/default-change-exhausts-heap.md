# A change of a topic default exhausted the controllers' heaps

**Found by** a model-run test of the core.

**Symptom.** With 57,800 topics that each have settings of their own, which is the limit at 512 MiB, a change of the cluster-wide `min.insync.replicas` made the controllers exit in turn with `OutOfMemoryError`.

**Cause.** Every topic got a new configuration with a copy of its settings and two new sets of throttled replicas, while the previous image was still live.
The batch also held an editor for every topic.

**Fix.** The new configuration shares those collections with the previous one, and all topics without throttles share one empty set.
`ImageEditor` reconfigures the topics one at a time. Without that, 84,400 topics with one setting each still exhausted a heap.

**Cost.** None.

**Test.** `TopicDefaultsTest.copiesNoCollectionsOfTopicsWhenDefaultChanges`. The memory of the editors was checked only on a real cluster.
