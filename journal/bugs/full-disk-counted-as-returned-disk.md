# Brokers that had run on full disks counted as returned disks

**Found by** a model-run test of [the rule for lost histories](returned-disk-without-history.md) on real processes, before the release.

**Symptom.** All brokers restarted without a free byte, and got SIGTERM. No partition had a leader after their files were copied to larger volumes, or after an upgrade from 0.8.0 on XFS. `recover` returned all records.

SIGTERM during the registration on a full disk had the same result without a copy, also before that rule: the outdated file stayed.

**Cause.** A broker that could not replace `incarnations` deleted it, and an empty history with another fingerprint means a rollback. A full XFS refuses to create `incarnations.tmp`, which was the only evidence of an unrecorded process of 0.8.0.

**Fix.** Once it has registered, such a broker overwrites the file in place, without the oldest entries that do not fit. It deletes the file only if that fails too. The layout is unchanged, so 0.8.0 reads it.
That alone left the copies waiting for `confirm-stopped`, because a shutdown whose last WAL write finds no space halted without a final position. It now ends the retries, stores the synced position, as shared memory does after a crash, and then halts.
An unknown process in shared memory is evidence of 0.8.0's process too, if it ended exactly at the recovered WAL position. Like the temporary file, that counts only for a process of 0.8.0 at the same address.

| Other option | Why not |
|---|---|
| Overwrite at the start | A power loss could damage a history that the controller has not seen, and hide a returned disk |
| Overwrite also at a shutdown after the registration was sent | Built in d7496305, and removed. It ended the outage after SIGTERM during the registration, but has the same risk if the request never arrives |
| A preallocated second file | Not built. It would also cover a crash just after the registration, but needs a rule for which file is newer after 0.8.0 has run |
| Accept any history after a process of 0.8.0, or any WAL that reaches the registered position | An original that returns after its copy has the longer WAL, and would lose the copy's records |

**Cost.** A returned disk is not noticed if 0.8.0 ran on its copy on the same machine, without a reboot since, and ended at exactly the original's WAL position.

**Still open.** A stop between the registration and its response needs `recover`. After a reboot, a full XFS on which 0.8.0 last ran equals an original whose copy has run, so it needs `recover` or one restart of 0.8.0 with free space. On a copy-on-write file system the overwrite can fail.

**Tests.** In `CopiedDiskTest`: `electsCopiesOfBrokersThatHaveStartedAndStoppedOnFullDisks` and `electsDisksOnWhichPreviousReleaseCouldCreateNoFile`; `electsNoOriginalAfterPreviousReleaseHasRunOnItsCopyWithoutReboot` guards the rule,
and `electsRebootedDisksOnWhichPreviousReleaseCouldCreateNoFile` and `electsDisksThatWereFullAndStoppedBeforeTheResponseToTheirRegistration` are expected to fail.
