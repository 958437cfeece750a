# The balancer moved topics that 0.1.0 had placed explicitly

**Found by** a model-run review of the known issues.

**Symptom.** After an upgrade, the balancer could replace a layout that an operator had chosen.

**Cause.** Feature levels 1 and 2 did not record explicit assignments, and a topic without that record counted as automatic.

**Fix.** The entry that raises such a cluster to level 4 pins all its topics except the offsets topic.

**Cost.** The balancer needs `placement.mode=automatic` for those topics. A cluster that is already at level 3 cannot tell them from later topics, so they stay unpinned.

**Test.** `UpgradedTopicsTest`.
