# Moves were not checked against the receiver's heap

**Found by** a model's review of the code, and a model-run test of limits.

**Symptom.** A reassignment, a decommission or a repair gave a broker more replicas than its heap allows. New topics, ACLs and most settings were then refused.
Enough replicas would have exhausted that heap.

**Cause.** `HeapAdmission` saw only creations, settings and security changes.

**Fix.** `ReplicaCapacity` has the replicas that each heap allows. A reassignment beyond it gets `POLICY_VIOLATION`, and repair and the balancer choose other receivers.
Moves leave a 64th of the limit for ACLs and settings, and new partitions a 32nd.

**Cost.** If no broker has capacity, a partition stays under-replicated, as it does without disk space. `rebalance` and `decommission` do not know the heaps,
so they stop at the first refused move, with the broker's id.

**Test.** `MetadataHeapLimitTest.refusesReassignmentBeyondHeapOfReceiver`, `ReplicaRepairTest.rebuildsNoMoreReplicasThanHeapsAllow`, `BalancerLimitsTest.plansNoCopiesBeyondHeaps`.
