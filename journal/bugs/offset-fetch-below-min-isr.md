# Below the min ISR, groups could not read their committed offsets

**Found by** a model-run test of clients.

**Symptom.** With two of three brokers down, consumers that assign their own partitions read nothing.

**Cause.** OffsetFetch needed a shard, which opens only once the whole log is committed. One commit in flight prevented that.

**Fix.** OffsetFetch needs only a confirmed leader that has applied the records below a current high watermark (`CommittedGroups`). The uncommitted commits were never acknowledged.
A new leader's high watermark cannot become current below the min ISR. It reads the records above it (`UndecidedRecords`), and answers for every group whose offsets they do not change.

Still open: a group whose offsets such a record changes waits for a second replica. The previous leader may have acknowledged it, so the older offset could be stale. An ELR member
may lack it, so after the newer offset a later read could return the older one. The promise on OffsetFetch allows that, but `CommittedOffsetChecker` does not, and it was kept as strict.
Recording in the metadata that the newer offset was served does not help: two other replicas without it must still be able to continue, and they can answer only with the older one.

**Cost.** None.

**Test.** `CoordinatorFailoverTest`: `servesCommittedOffsetsWhileTheEndOfTheLogCannotCommit`, and the two `newLeaderBelowMinIsr` cases.
