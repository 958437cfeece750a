# An abandoned WAL suffix replaced records that were acknowledged later

**Found by** a model-run test of [the restore of skipped WAL data](retained-wal-never-read-back.md), and its variants by a model's review of the code.

**Symptom.** A start-up skipped a WAL suffix, `recover` elected the log, and 100 records reused its offsets. The next start-up could read the old suffix, but not the new WAL. Consumers then got the abandoned records, and all 100 were lost.

**Cause.** The second loss returned the log to the position of the first, and the later suffix won only if it was readable in the same start-up.
The restore also cleared `LOST_TAIL` of a log that a reset had returned to its skipped position, and a replayed `REPAIRED` entry cleared the mark of later damage.

**Fix.** A suffix waits while a later one is needed and unreadable, or a later `skipped-NUMBER` is unreadable. A later WAL corruption is recorded as a suffix that never becomes readable.
Each loss is recorded in its own file, so an unreadable earlier file is no longer deleted. Both marks stay in those two cases.

**Cost.** A suffix is never restored after a later permanent loss, even if nothing had replaced it. Its files are kept. A restored log that was empty and had never caught up keeps `LOST_TAIL` if the broker has registered meanwhile.

**Test.** `ReadOutageTest`: `olderSuffixWaitsForUnreadableLaterSuffix`, `doesNotRestoreAbandonedSuffixIfLaterWalEntriesAreLost`, `restoresOlderSuffixWhoseFileWasUnreadableDuringLaterLoss`,
`restoreKeepsLostTailOfLogThatWasResetToItsSkippedPosition` and `restoredRepairEntryKeepsMarkOfLaterDamage`.
