# Partly open: no range repair between different tombstone horizons

**Found by** a model's review of [range repair](../range-repair.md).

**Symptom.** An unreadable range of a compacted topic stayed unreadable, although another replica could read it.

**Cause.** A patch was refused unless the horizons matched, since a deleted key could return. A damaged log is not compacted, so it never caught up with a source that was ahead.

**Fix.** Such a source now replaces the log from its start (`PrefixCopy`). A tombstone follows the records that it deletes, so every step leaves a valid log, and raises the horizon in the same checkpoint.
A follower repairs its log too once its leader has asked it for a range, because a leader with the higher horizon can take nothing from it. It then succeeds that leader.

**Still open.** A source with a lower horizon is refused. If it is intact, it reaches the horizon by its own compaction. If it is damaged too, at a later offset below the higher horizon, neither is repaired.
Its copy would have to replace everything up to the higher horizon in one step, and the tombstones in its own unreadable range exist nowhere.

**Cost.** The readable batches before the range are copied too, with one checkpoint per chunk.

**Test.** `CompactionScenarioTest.repairsRangeFromReplicaThatHasRemovedMoreTombstones`, and `DamageIsolationTest.patchRaisesTombstoneHorizonOnlyAfterPrefixWithThatHorizon`.
`CompactionScenarioTest.repairsRangeFromDamagedReplicaThatHasRemovedFewerTombstones` is expected to fail.
The first test once left an empty third replica. Depending on the timing, that one copied a part from each damaged log in turn, so no repair ran. It now damages all three, with the lower horizon on each in turn.
