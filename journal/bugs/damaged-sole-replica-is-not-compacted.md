# Open: a damaged sole replica is not compacted

**Found by** a model-run test of deletion.

**Symptom.** After one wrong byte, 1,000 later records of one key all remained.

**Cause.** A compaction replaces a log from its start, so it cannot pass an unreadable range, and no peer repairs that range.

**Fix.** None; two designs were considered and not built. Dropping the range would turn a read error into a silent gap, and bring back the keys whose tombstones it held. Compacting only what follows needs compacted extents that are no prefix of the log, which the key map, the cache and the tombstone horizon all assume.

**Cost.** None.

**Test.** `CompactionTest.compactsRecordsAfterUnreadableRange`, which is expected to fail.
