# The minimum compaction lag was added to the maximum

**Found by** a model-run test of deletion.

**Symptom.** With lags of 30 s and 40 s, a record was compacted after 70 s.

**Cause.** A checkpoint ended an extent only when its first batch was overdue, and compaction then waited until its last one had the minimum age.

**Fix.** A batch starts a checkpoint at half the difference of the lags, which the sweep checks as often.

**Cost.** More checkpoints if the lags differ by less than two checkpoint intervals. Merged extents can still delay a record by a few hundredths of the minimum lag.

**Test.** `CompactionScenarioTest.minCompactionLagDoesNotExtendMaxCompactionLag`.
