# A rebuilt leader served keys that compaction had deleted

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** A topic was tiered, compacted and tiered again. A broker that was rebuilt on an empty disk served 100 of 100 deleted keys.

**Cause:** The copy did not inherit a tombstone horizon below its start offset, so it selected the longer object from before the compaction.

**Fix:** That object gets a rejection marker before the eviction. For objects that were evicted earlier, a copy inherits the horizon, and a higher horizon wins among the objects of one leader.

**Test:** `TierProofTest.servesNoDeletedKeyFromObjectThatPredatesCompaction`
