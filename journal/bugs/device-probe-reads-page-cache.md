# Without direct I/O, the device probe read the page cache

**Found by** a model-run test of storage.

**Symptom.** On a file system without direct I/O, all device reads failed for 5 s during the WAL replay. That counted as a bad sector, and a sole replica started without its records.

**Cause.** The probe fell back to buffered I/O, and read its own dirty page.

**Fix.** A buffered probe syncs its page and evicts it with `posix_fadvise` before the read.

**Cost.** One sync for each probe on such a file system.

**Limits.** A cache below the kernel's, such as that of ZFS or of an NFS server, can still answer the read. Then only the sync tests the device, and [a restart restores](retained-wal-never-read-back.md) what was skipped.

**Test.** `DeviceProbeTest`.
