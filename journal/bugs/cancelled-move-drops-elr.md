# A cancelled move to the sole ISR member lost the ELR

**Found by** a model-run test of reassignments under faults.

**Symptom.** Brokers 2 and 3 of [1, 2, 3] were down, and a move to [1] was cancelled in the 100 ms before its completion. Broker 1 then failed, and the partition had no leader beside two complete logs. No record was lost.

**Cause.** For such a move, [the leader releases the ELR below the min ISR](move-bypasses-tail-verification.md), and a later batch completes the move. A cancellation in between kept the replicas without their eligibility.

**Fix.** That cancellation is refused, and the move completes.

**Cost.** Such a move becomes final one heartbeat earlier.

**Limits.** A new target in that interval, or a cancellation after the leader was fenced in it, does not restore the ELR. The partition then relies on the leader, as it would after the completion.
Refusing the new target was rejected: the move then completes and deletes the other logs, which `recover` could otherwise elect. Completing the move in the entry that releases the ELR would only bring that result forward.
Restoring the ELR needs its former members, and a proof that nothing was committed since, neither of which is stored.

**A later attempt** made the other original replicas the ELR again at the new target. `electsReleasedElrMemberAfterNewTarget` then passed, but `electsNoOutdatedReplicaAfterNewTarget`
made a replica electable that had 40 of 45 committed records. After the release, both tests have the same masks. Keeping the ELR until the completion would need a new stored mark for the leader's
confirmation, because a leader repeats its proposal while it has an ELR. It would gain those 100 ms only: a new target just after the completion finds the other logs deleted.

**Test.** `ReassignmentTest`: `refusesCancellationOfMoveToSoleIsrMemberAfterElrRelease`, `cancelsMoveToSoleIsrMemberBeforeElrRelease` and `keepsLogsAtNewTargetAfterElrRelease`. `electsReleasedElrMemberAfterNewTarget` is expected to fail.
