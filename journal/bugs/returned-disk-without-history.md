# A returned disk led without its copy's records if its history proved nothing

**Found by** a model-run review of [an earlier fix](original-disk-led-after-its-copy.md), and shown in the simulator.

**Symptom.** Brokers ran on copies of their disks and acknowledged records. Their original disks then returned, with a damaged file `incarnations`, or after 0.8.0 had run on the copies. They were elected cleanly, and those records were gone.

**Cause.** The history was the only evidence of the return. An empty one was trusted, because an intact disk can lose the file. So was any history after a process of 0.8.0, which registers on a full disk without adding itself.

**Fix.** From level 9 a registration stores the disk's fingerprint. A disk that may have lost the entry of the last registered process counts as that process's only with the same fingerprint and `INTERNAL` address.
A process of 0.8.0 is no exception any more. Its failed write leaves `incarnations.tmp`, for which its successor adds an entry to the history, and only that entry excuses the missing one.
A complete `incarnations.tmp` is the newer history and is now read, so a disk whose damaged inode `e2fsck` has repaired keeps its proof.

| Other option | Why not |
|---|---|
| An empty history always means a rollback | One flipped bit, or a start on a full disk, would make unreplicated partitions need `recover` |
| Take the lost entry from the broker's own copy of the metadata | An unregistered process on the returned disk fetches the copy's registration |
| The entry in shared memory as evidence of 0.8.0's process | A copy on the same machine shares it, and a reboot deletes it |
| A second copy of the file | One more synced write at each start, and two faults still hide the return |

**Cost.** Each registration in the image has a fingerprint of about 100 bytes. An intact disk needs `recover`, which returns all its records, if it loses its history and changes its address at once,
or if 0.8.0 itself starts on it under newer controllers after a run on a full disk.

**What remains** is a disk with its copy's address and fingerprint whose history proves nothing. That equals [a rollback in place](../disk-fingerprints.md#limits). Level 8 has no fingerprints.

**Tests.** In `CopiedDiskTest`: `electsNoOriginalWithDamagedHistoryAfterItsConfirmedCopy`, `electsNoOriginalAfterPreviousReleaseHasRunOnItsCopy` and `electsDisksWhoseNewHistoriesWereNotRenamed`, which fail without the fix,
and `electsDisksOnWhichPreviousReleaseHadNoSpaceForItsProcess`. `spec/returned-disk.pml` passes, and fails for four wrong rules.
