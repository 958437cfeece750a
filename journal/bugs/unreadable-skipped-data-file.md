# An unreadable `skipped-NUMBER` let the broker overwrite skipped batches

**Found by** a model-run test of [the restore of skipped WAL data](retained-wal-never-read-back.md).

**Symptom.** A checkpoint skipped a WAL page, and `skipped-NUMBER` was unreadable at the next start-up. After further writes, 1 of 100 records was in no file.

**Cause.** Start-up ignored the file, so the broker reused the WAL file that it named.

**Fix.** Such a start-up keeps every WAL and tail file that a checkpoint has read.

**Cost.** While the file is unreadable, each start-up keeps about one more WAL file, until an operator deletes them.

**Test.** `ReadOutageTest.retainsWalFileWhileSkippedDataFileIsUnreadable`.
