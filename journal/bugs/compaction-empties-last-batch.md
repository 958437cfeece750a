# Compaction removed a log's last record

**Found by** two model-run tests, of clients and of a user's tasks. kafka-go delivered three records 138,077 times in 25 s, and a librdkafka group that had read everything showed a lag of 10.

**Cause.** An expired tombstone was removed even if nothing followed it, which left only a header at the log's end. Clients advance by records. Kafka never compacts its active segment.

**Fix.** `LogCompaction` keeps the last stable record. It does not count as a pending tombstone, or an idle log would be copied once in each `delete.retention.ms`.

**Not chosen.** Withholding the header makes kafka-go reconnect in a loop, and other clients would never reach the end offset.

**Cost.** That tombstone stays until a compaction after the next write, and then ages again. A log that an earlier release has left with an empty last batch keeps it until the next write.

**Test.** `CompactionTest.keepsLastTombstoneUntilRecordFollows`.
