# kafka-go panicked at consecutive batches without records

**Found by** a model-run test of clients, in 5 of 5 runs on a compacted topic that one idempotent producer had written.

**Cause.** Compaction keeps the headers of each producer's last five batches and of each leader epoch's last one, from which replicas derive their state. Kafka keeps only a producer's last batch.
kafka-go skips one such header, and decodes the second as a record.

**Fix.** Each `LogSlice` counts its empty batches, and `NonEmptyBatches` leaves them out of every Fetch response that has records. No client is identified, and existing logs need no rewrite.

**Not chosen.** Keeping fewer headers would make a rebuilt replica forget retries.

**Cost.** A read of up to 1 MiB that contains such a header is copied twice, where it was sent by reference. Other reads are unchanged.

**Test.** `FetchProgressTest.omitsEmptiedBatchesFromResponseWithRecords`.
