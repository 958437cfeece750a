# Records in a WAL sector that recovered stayed unreadable

**Found by** a model's review of [the fix for read outages](read-outage-taken-for-damage.md).

**Symptom.** Some WAL sectors of a sole replica failed for more than 3.1 s during a checkpoint or start-up, and then recovered. Their records, and at start-up all later ones, were never served again.
A crash between the checkpoint and the rename, or any restart while the file was still in use, also let the broker overwrite the file.

**Cause.** Nothing recorded where the skipped data was, and the names of the files to keep were only in memory.

**Fix.** Such a checkpoint first writes `skipped-NUMBER`. Each start-up completes the renames, and `SkippedDataRestore` restores what has become readable. A log gets skipped WAL entries only if it has not changed since.
The broker registers with the WAL position from before the restore, so that the restored entries hide no rollback.

**Cost.** One new file after a bad sector, which earlier releases ignore. While a log needs a sector that still fails, each start-up takes 3.1 s more for each such file.

**Limits.** The restore needs a restart. After a skip at start-up, a sole replica also needs `recover` if the controllers have seen its shorter WAL, and that must follow the restart: the elected log reuses the offsets.
From level 9, `recover` [refuses until then](recover-abandons-skipped-records.md).
Skipped WAL entries are restored only once all of them are readable. If the process dies between a restore and the write of `incarnations`, the next one registers with the higher position.

**Test.** `ReadOutageTest`: `servesBatchesOfWalSectorThatRecoversAfterAllRetries`, `restoresBatchesThatCheckpointHasSkipped`, `restoresWalSuffixOnlyInUnchangedLogs` and `restoresSkippedDataDespitePowerLossAtAnyOperation`.
