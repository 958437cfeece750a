# Partly open: no range repair between different tombstone horizons

**Found by** a model's review of [range repair](../range-repair.md).

**Symptom.** An unreadable range of a compacted topic stayed unreadable, although another replica could read it.

**Cause.** A patch was refused unless the horizons matched, since a deleted key could return. A damaged log is not compacted, so it never caught up with a source that was ahead.

**Fix.** Such a source now replaces the log from its start (`PrefixCopy`). A tombstone follows the records that it deletes, so every step leaves a valid log, and raises the horizon in the same checkpoint.
A follower repairs its log too once its leader has asked it for a range, because a leader with the higher horizon can take nothing from it. It then succeeds that leader.

A source with a lower horizon is refused. If it is intact, it reaches the horizon by its own compaction. If it was damaged too, at a later offset below the higher horizon, neither was repaired, because no replica could supply the prefix.
It now takes batches that have a record at every offset of their range. Those lack no tombstone, so they need no prefix and leave the horizon as it is.

**Still open, and not decidable.** If the replica with the higher horizon has an offset gap in the other's unreadable range, that offset may have held a tombstone which exists nowhere now.
A record of the earlier range is then live in one history and deleted in another, and all readable bytes are the same in both. Filtering a patch by later keys does not help, since the key is what was lost. Both logs keep their bytes.

**Cost.** The readable batches before the range are copied too, with one checkpoint per chunk.

**Test.** `CompactionScenarioTest.repairsRangeFromReplicaThatHasRemovedMoreTombstones`, and `DamageIsolationTest.patchRaisesTombstoneHorizonOnlyAfterPrefixWithThatHorizon`.
`CompactionScenarioTest.repairsRangeFromDamagedReplicaThatHasRemovedFewerTombstones` has the later damage, and `servesNoDeletedRecordIfItsOnlyTombstoneIsUnreadable` the gap.
The first test once left an empty third replica. Depending on the timing, that one copied a part from each damaged log in turn, so no repair ran. It now damages all three, with the lower horizon on each in turn.
