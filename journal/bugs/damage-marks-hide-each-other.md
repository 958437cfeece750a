# One damage mark hid the others, and lost producers were not stored

**Found by:** a model-run review, with a script on real processes.

**Symptom:** A replica that found its producer files damaged while the partition had no leader cleared the mark by reading its batches, rejoined
without a copy, and stored 20 of 20 retries twice. After one accepted loss, a leader ignored every later one, with the same result.

**Cause:** One enum held all damage. Lost producers were a flag in memory beside `UNREADABLE_RANGE`, which a range repair cleared. An empty ISR
counted as "alone", and `acceptsProducerLoss` stayed set.

**Fix:** `LogState` stores three marks. The loss of producers is the number of the log's first producer file, so it ends exactly when the log no
longer depends on those files: after a reset or a [rebuild](lost-producers-never-rebuilt.md). No WAL entry clears it, so no replay can erase a newer
loss.

**Cost:** Checkpoint version 5 and WAL entry 14. An `UNREADABLE_RANGE` in an older checkpoint counts as both faults.

**Test:** `SpilledProducerTest.replicaThatFindsItsLossWithoutLeaderCopiesProducersFromTheNextOne`,
`ProducerSpillTest.keepsLossOfProducersUntilTheyAreRebuilt`, `reportsAndRepairsEveryLossOfProducers` and
`DamageTest.keepsLostTailAndUnreadableRangeApart`.
