# A broker counted as a copy after it had caught up

**Found by** a model-run test of real processes with random faults. 0.8.0 did not have it.

**Symptom.** One at a time, each broker lost power, returned on a copy of its disk and rejoined its ISRs. After a later power loss of all, their partitions had no leader until `confirm-stopped`.

**Cause.** Only a confirmation or the original's return ended `hasKnownCopy`. It then applied to every unverified membership, also to one that the broker had earned by catching up.

**Fix.** A registration clears the flag if the broker is unverified in no ELR, and in no condition of a reserved name. That is the moment before it can become unverified for another reason.
Its original stays detached, for the conditions that count all earlier processes.

**Rejected.** The flag for each partition, which would be exact but adds state to each. Ending the detached process, which a reservation from before the copy still needs.

**Limit.** While one partition still waits for the copy's confirmation, the flag applies to all of that broker's. A copy at another address counts until it is confirmed, as in 0.8.0.

**Tests.** `CopiedDiskTest.needsNoConfirmationAfterPowerLossOfCopiesThatHaveCaughtUp`. `spec/handover.pml` passes with `-DCOPY`, and fails if every restart clears the flag.
