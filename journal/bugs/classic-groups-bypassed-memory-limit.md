# Classic groups' assignments and metadata bypassed the group memory limit

**Found by** a model-run stress test.

**Symptom.** 400 groups with an assignment of 1 MB each exhausted the heap of all three brokers.

**Cause.** Only a new member was checked, with a fixed size. Members that waited for a rebalance were not charged at all.

**Fix.** Assignments and profiles are admitted by their size in both protocols, and a classic group is charged for what it holds beyond its committed state. Its last assignment stays
charged during a rebalance, so the next one fits. Small growth of existing members may exceed the limit by a quarter. A refused SyncGroup gets `COORDINATOR_NOT_AVAILABLE`, because the Java
client treats `COORDINATOR_LOAD_IN_PROGRESS` as fatal there. Instance ids, racks, protocol types and pending member ids now count, and `CommitOrder` keeps hash codes instead of client ids.

A related lead was a membership record above 8 MiB, whose refusal would revert all groups of the partition at every attempt. Targets are now limited to 8 MiB, and the record to 32 MiB.

**Cost.** None below the limit.

**Test.** `GroupMemoryTest`, `LargeAssignmentTest`.
