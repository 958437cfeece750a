# A broker counted as a copy after it had caught up

**Found by** a model-run test of real processes with random faults. 0.8.0 did not have it.

**Symptom.** One at a time, each broker lost power, returned on a copy of its disk and rejoined its ISRs. After a later power loss of all, their partitions had no leader until `confirm-stopped`.

**Cause.** Only a confirmation or the original's return ended `hasKnownCopy`. It then applied to every unverified membership, also to one that the broker had earned by catching up.

**Fix.** A registration clears the flag if the broker is unverified in no ELR, and in no condition of a reserved name. That is the moment before it can become unverified for another reason.
Its original stays detached, for the conditions that count all earlier processes.

**The first version lost records,** as a model-run test of it showed. All brokers ran on unconfirmed copies, and one started once on an empty directory, which took it out of every ELR. At the copy's return the flag was cleared, and the same batch restored
the membership from the partition's replaced disks. The copies were then elected, also beside running originals. A replaced disk now counts as a membership. The model has no exchange of disks: seen as one step, the first version is its failing variant, and the repair its passing one.

**Rejected.** The flag for each partition, which would be exact but adds state to each. Ending the detached process, which a reservation from before the copy still needs.

**Limit.** While one partition still waits for the copy's confirmation, the flag applies to all of that broker's. Originals that return after a second set of unconfirmed copies still need `confirm-stopped`. A copy at another address counts until it is confirmed, as in 0.8.0.

**Still open.** A model-run test showed the second limit, also before this fix: the brokers catch up on copies, start on second copies after a power loss, and return to the first ones. Nothing is lost. By reading, the first original is still detached,
so `mergeWith` drops the incarnation id that `EndDetachedProcess` must match. No fix was tried. It would keep the later process's identity beside the merged ones. `RepeatedDiskCopyTest.electsReturningDisksThatAreCaughtUpCopies` is expected to fail.

**Tests.** `CopiedDiskTest.needsNoConfirmationAfterPowerLossOfCopiesThatHaveCaughtUp` and `electsNoCopyThatReturnsAfterStartOnEmptyDirectory`. `spec/handover.pml` passes with `-DCOPY`, and fails if every restart clears the flag.
