# A short outage of reads was taken for damage

**Found by** a model's search for the mistake of [the segment rewrite](rewrite-destroyed-unreadable-blocks.md), and shown on real processes.

**Symptom.** An unreplicated topic lost all of its 200 records when reads failed with EIO for 300 ms during the WAL replay, or for 2.5 s during a checkpoint.
After 300 ms, a merge also dropped producer state, a controller emptied its metadata log, and a follower marked its log for a new copy.

**Cause.** Four failed reads within microseconds counted as a bad sector. The repair then replaced or deleted the intact file.

**Fix.** `DiskFile.readWithBackoff`, which all these reads use, retries for 3.1 s. It reports a bad sector only if four more reads fail, each after a successful
probe of the device. Otherwise the operation fails and changes nothing: start-up is refused, and a checkpoint or cleaner job is repeated.
A WAL or tail file whose batches a bad sector kept from being copied is renamed to `unreadable-*`, and is neither reused nor deleted.

**Cost.** A bad sector blocks start-up or a worker for 3.1 s for each file and reader. A node does not start while its device fails reads, and a broker halts after
four checkpoints that failed so. The probe needs one free page, so on a full disk a bad sector counts as a device failure. An operator deletes `unreadable-*`.

The next start-up [reads those files back](retained-wal-never-read-back.md).

**Test.** `ReadOutageTest` and `UnreadableMetadataTest.brokerRefusesToStartWhileItsDeviceFailsAllReads`.
