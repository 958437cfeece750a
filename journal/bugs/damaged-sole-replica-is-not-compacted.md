# A damaged sole replica was not compacted

**Found by** a model-run test of deletion.

**Symptom.** After one wrong byte, 1,000 later records of one key all remained.

**Cause.** A compaction replaced a log from its start, so it could not pass an unreadable range, and no peer repairs that range.

**Fix.** A sole replica compacts what follows its damaged and its compacted extents, and keeps each key's last tombstone. The result counts as a patch, so if the range becomes readable again,
the next compaction maps those keys and removes the earlier values before any tombstone.

**Cost.** While the range is unreadable, the records up to the end of those extents stay, and tombstones do not expire.

**Test.** `CompactionTest.compactsRecordsAfterUnreadableRange`, `CompactionIsolationTest.keepsTombstoneAfterUnreadableRangeUntilItsValueIsRemoved`.
