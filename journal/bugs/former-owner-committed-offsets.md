# A member that had lost its partitions committed their offsets in a transaction

**Found by** a model-run test: Java 4.4.0 after a pause, and Java 4.1.1 and 4.2.0 without a fault. Exactly-once output had duplicates, as it has with Kafka.

**Cause.** With `group.protocol=consumer`, a background thread gives up partitions and adopts the next epoch while the application processes their records. `ConsumerGroup.validateCommit` accepted any partition in the current epoch.

**Fix.** TxnOffsetCommit is refused for a partition of the subscription unless the member holds it, and has reported so. Holding alone is not enough: a member that joins again can be assigned its old partition before its next `poll`.
OffsetCommit is unchanged. A new coordinator takes the stored assignment as reported, because a coordinator change must abort no transaction.

**Cost.** A transaction that overtakes its member's first report of a partition is aborted. A member with a regular expression can send offsets only for its own partitions.

The report later proved [both too strict and too weak](regained-partition-was-processed-twice.md).

**Tests.** `TransactionTest.refusesOffsetsOfPartitionThatMemberHasLostInItsCurrentEpoch` and `refusesOffsetsOfRegainedPartitionUntilMemberHasReportedIt`.
