# Sectors that recovered during a checkpoint were never restored

**Found by** a model-run test of [the restore of skipped WAL data](retained-wal-never-read-back.md).

**Symptom.** WAL pages failed for a consumer and for a checkpoint, and recovered before that checkpoint ended. Up to 7 of 140 batches stayed unreadable after restarts.

**Cause.** The replica read its whole log from the WAL and cleared `UNREADABLE_RANGE`, although the checkpoint had written placeholders. The restore took a missing mark as proof that the batches were not needed.
Conversely, it took any mark as proof that they were, and could replace a range that had been repaired and compacted.

**Fix.** A checkpoint that skips batches always marks their logs. The restore reads the log at each skipped batch, patches only what is unreadable, and marks a log whose batch it cannot restore yet.

**Cost.** One block read for each skipped batch at start-up.

**Test.** `ReadOutageTest`: `checkpointThatSkipsBatchesMarksLogThatWasVerifiedMeanwhile`, `restoresSkippedBatchesOfLogWithoutMark` and `doesNotReplaceRepairedBatchesOfLogThatIsStillMarked`.
