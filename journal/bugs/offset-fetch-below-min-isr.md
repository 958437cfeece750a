# Below the min ISR, groups could not read their committed offsets

**Found by** a model-run test of clients.

**Symptom.** With two of three brokers down, consumers that assign their own partitions read nothing.

**Cause.** OffsetFetch needed a shard, which opens only once the whole log is committed. One commit in flight prevented that.

**Fix.** OffsetFetch needs only a confirmed leader that has applied the records below a current high watermark (`CommittedGroups`). The uncommitted commits were never acknowledged.

**Cost.** None.

**Test.** `CoordinatorFailoverTest.servesCommittedOffsetsWhileTheEndOfTheLogCannotCommit`.
