# The only instance of an expired transactional id was fenced

**Found by** a model-run test of [the fix for expired ids](transactional-id-expiry.md), before its release. After `INVALID_PRODUCER_ID_MAPPING`, the abort of librdkafka and of Java 2.8 to 3.9 failed with `PRODUCER_FENCED`. They continue on Kafka and on 0.8.0.

**Cause.** InitProducerId fenced every claimed identity of an id without a state, because it could not tell the last instance from a predecessor.

**Fix.** `ExpiredIds` keeps a tombstone with the last identity of the 512 most recently expired ids of each offsets partition. A claim is fenced if the tombstone names another instance, or if an unclean election may have lost a successor. Undoing the first fix would have let a fenced instance commit again.

**Cost.** About 100 KB of heap for each offsets partition at most, and a new component of the checkpoint at level 9. Without a tombstone the answer is Kafka's, so a predecessor can resume after a restart below level 9.
In a partition that has had an unclean election, a claim without a tombstone is fenced.

**Displaced tombstones.** A predecessor could also resume after 512 further expirations. A claim without a tombstone is now fenced once the table is full. Alone, that would fence every idle producer in a cluster where Flink uses a new id for each transaction,
so ids with at most one transaction are displaced first. A Bloom filter of displaced ids was not built: an id without a state and a tombstone is always one of them. The last instance of a displaced id must now be created again, where Kafka lets it continue.

**Tests.** `TransactionTest.lastInstanceResumesAfterItsIdHasExpired`, `checkpointKeepsTombstoneOfExpiredId`, `fencedInstanceStaysFencedAfterManyIdsHaveExpired` and `lastInstanceResumesAfterManyIdsOfSingleTransactionsHaveExpired`.
