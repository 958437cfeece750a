# A segment that could not be opened was never repaired

**Found by** a model-run test of storage.

**Symptom.** While opening one segment failed with EIO, its leader served 0 of 101 records beside two intact followers. After a flipped bit in the segment's ext4 inode, each start failed.

**Cause.** Only reads had retries and the device probe. Every error of `stat` or `open` counted as temporary.

**Fix.** For a segment or a producer file, EIO, EBADMSG and EUCLEAN get the same retries and probes, and then count as a bad sector. Any other error, or a failed probe, marks no log.
The cleaner keeps the file while a log may need it. After the repair it cannot be deleted, which stops neither other deletions nor a start.

**Cost.** Each such file delays start-up, and each worker that reads it, by 3.1 s once. Its space returns only after a file system check.

**Test.** `DamagedInodeTest`.

The other files of the store [followed](damaged-inode-stops-broker.md).
