# After a full stop, controllers ran out of heap at half of their limit

**Found by** a model-run test of the controllers.

**Symptom.** Controllers with 0.5 GiB and 400,000 idle partitions exited with `OutOfMemoryError` after a clean stop and start of all nodes, and so did each successor.

**Cause.** Every partition is leaderless then. Each had an entry in four hash sets, a map of answers and a row in one unbounded probe. The admission charged 100 bytes for a partition, and none of this.

| Option | Result |
|---|---|
| Bound the recoveries in progress, and evict their answers | An operator's election and `partition.recovery.wait.ms` need the answers of partitions that wait for hours, and would have to fetch them again |
| Only charge the objects | About 700 bytes a partition: the brief's cluster would need larger controllers |
| Store them compactly, and charge the rest | Chosen |

**Fix.** `PartitionSet` has one mask for 64 partitions. `RecoveryTable` keeps each partition's answers encoded. The probes in flight take at most a 32nd of the heap.
A controller is charged 100 more bytes for each partition, for its commit bound or pending failback, and 32 for each replica.

**Cost.** A controller with 0.5 GiB admits about 270,000 partitions of three replicas instead of 800,000, which it could not restart. A million need 2 GiB.

**Tests.** `LeaderlessMemoryTest` measures the heap of two answers for each of 100,000 partitions: 200 bytes each before, and under 96 now. `HeapAdmissionTest.reservesControllerHeapForLeaderlessPartitions`.
