# One offset commit stopped all replicas of an offsets partition

**Found by** a model-run test on real processes.

**Symptom.** A TxnOffsetCommit of 1.5 MB with 45,000 entries for one topic occupied the event loops of three brokers for minutes, and again after their restart.
An OffsetCommit of that shape took 8 s.

**Cause.** Each topic entry was applied by itself. `PendingOffsets` scanned all pending entries for each, and `OffsetTable` copied the topic's table for each new row.
Distinct topics, markers and the loading of a checkpoint had the same scan.

**Fix.** `StoredGroup` groups a record's entries by topic, so it changes each table once, and each change of `PendingOffsets` is one pass over its entries. That covers the records that are already stored.
Both APIs also merge the entries before they validate and append them, so a follower of release 0.8.0 gets the cheap form. Results are the same as before, including the rule for a shortened retention.

**Not chosen.** An index of pending offsets by partition would make a change independent of the group's other pending offsets, but needs several objects for each row.

**Cost.** A commit with several topics builds one small map.

**Test.** `GroupStoreTest.appliesRecordWithManyTopicEntriesInLinearTime`.
