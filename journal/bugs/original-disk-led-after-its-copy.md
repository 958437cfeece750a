# An original disk led without the records that its copy had acknowledged

**Found by** a model-run test of real processes.

**Symptom.** Brokers lost power and started on older copies. The operator confirmed the old processes as stopped, and clients wrote. When the original volumes returned, their partition was elected at once: 100 of 200 acknowledged records were gone, and offsets were reused.

**Cause.** A directory whose history lacks the last registered process counted as rolled back only while the controller still had the entry for a known copy. `confirm-stopped` removes that entry. The controller then compared WAL positions of two different histories.

**Fix.** Such a history always means a rollback, and the second condition is deleted. One intact directory had such a history too: that of a process which found no space for the file `incarnations`. Once it has registered, it deletes the outdated file, which needs no space and only costs a proof.

**Cost.** The file keeps 256 processes. A broker whose starts fail that often in a row, after it has opened its logs, counts as rolled back, and its unreplicated partitions then need `recover`.

**Tests.** `CopiedDiskTest.electsNoOriginalAfterItsConfirmedCopyHasAcknowledgedRecords`, and `electsDisksThatHadNoSpaceForTheirProcessesUntilAPowerLoss` for the full disk.
