# An original disk led without the records that its copy had acknowledged

**Found by** a model-run test of real processes.

**Symptom.** Brokers lost power and started on older copies. The operator confirmed the old processes as stopped, and clients wrote. When the original volumes returned, their partition was elected at once: 100 of 200 acknowledged records were gone, and offsets were reused.

**Cause.** A directory whose history lacks the last registered process counted as rolled back only while the controller still had the entry for a known copy. `confirm-stopped` removes that entry. The controller then compared WAL positions of two different histories.

**Fix.** Such a history always means a rollback, and the second condition is deleted. One intact directory had such a history too: that of a process which found no space for the file `incarnations`. Once it has registered, it [overwrites](full-disk-counted-as-returned-disk.md) or deletes the outdated file, which needs no space.

A model-run test of that fix found three more intact directories that then needed `recover`:

| Case | Outcome |
|---|---|
| 257 starts in a row failed before the registration, and displaced the registered process from the file | Repaired: a run of processes that left the WAL unchanged loses its middle entries |
| 0.8.0 had last run on a full disk | [Repaired](returned-disk-without-history.md), by the temporary file that it leaves |
| The file's inode was damaged, so it could be neither replaced nor deleted, and `e2fsck` then brought back its old contents | Repaired: the temporary file is read |

**Tests.** `CopiedDiskTest.electsNoOriginalAfterItsConfirmedCopyHasAcknowledgedRecords`, and `electsDisksThatHadNoSpaceForTheirProcessesUntilAPowerLoss` for the full disk, and `electsIntactDisksAfterMoreUnregisteredProcessesThanTheirHistoriesKeep`.
