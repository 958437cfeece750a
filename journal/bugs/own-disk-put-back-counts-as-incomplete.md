# A replica counted as incomplete after its own disk was put back

**Found by** a review of the manual's caveats.

**Symptom** If all replicas of a partition had once started on empty directories, for example without their volumes, it needed `recover` even after the original disks were back.

**Cause** A new directory id ends a broker's candidacies, and the controller remembered only the last one.

**Fix** A leaderless partition remembers the directory, last process and recorded WAL position of an ELR member that starts on another disk, until it has a leader. If that disk returns
and shows no rollback, it is an unverified ELR member again. Treating every known directory so was rejected: once the partition has had a leader, the disk may lack commits.
A start on an older copy of the same directory counts alike. The copy has the same id, so the partition remembers the WAL position that revealed it, which only the original reaches.

**Cost** A new metadata record, `SetRecoveryHistories`, and a field in the snapshot's header.

**Test** `RecoveryProgressTest.electsReplicaWhoseOwnDiskIsPutBack` and `electsReplicaWhoseOwnDiskReplacesOldCopy`
