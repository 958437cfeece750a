# Partly open: no range repair between different tombstone horizons

**Found by** a model's review of [range repair](../range-repair.md).

**Symptom.** An unreadable range of a compacted topic stayed unreadable, although another replica could read it.

**Cause.** A patch was refused unless the horizons matched, since a deleted key could return. A damaged log is not compacted, so it never caught up with a source that was ahead.

**Fix.** Such a source now replaces the log from its start (`PrefixCopy`). A tombstone follows the records that it deletes, so every step leaves a valid log, and raises the horizon in the same checkpoint.

**Still open.** A source with a lower horizon is refused. If it is intact, it reaches the horizon by its own compaction. If it is damaged too, and either follows the other log or is damaged at a later offset, neither is repaired.
Its copy would have to replace everything up to the higher horizon in one step, and the tombstones in its own unreadable range exist nowhere.

**Cost.** The readable batches before the range are copied too, with one checkpoint per chunk.

**Test.** `CompactionScenarioTest.repairsRangeFromReplicaThatHasRemovedMoreTombstones`, and `DamageIsolationTest.patchRaisesTombstoneHorizonOnlyAfterPrefixWithThatHorizon`.
`CompactionScenarioTest.repairsRangeFromDamagedReplicaThatHasRemovedFewerTombstones` is expected to fail.

**Open again.** The scenario passed with this fix alone. Together with the other changes of feature level 4, no repair completes in it. That is not diagnosed, and the test is expected to fail.
