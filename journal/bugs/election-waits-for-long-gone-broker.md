# After a power loss, the election waited for a broker that had left the ISR long before

**Found by** a model-run test of recovery.

**Symptom** Two brokers lost power just after one of them had been rebuilt. The partition then waited for the third, which had been dead for 20 s.

**Cause** The recorded WAL position of a replica that joins the ISR may precede its catch-up, so a rollback to that position would go unnoticed. To reveal it, every replica outside the
ISR became a candidate until the next position was recorded.

**Fix** Each replication frame carries the sender's synced WAL position. The leader names it in its proposal, and the controller records it in the entry that adds the replica.
A recovery election that takes a replica from outside the ELR does the same, with the position from that replica's answer.

A second cause had the same effect. A replica that had left the ISR stayed a candidate until the periodic positions were recorded, 2 to 4 s later, and indefinitely if the ISR
fell below its minimum or the controllers failed before that. Now the leader's confirmation names a position for every member that has synced its epoch and all committed records. If none is missing, the
same entry records them and ends the candidacy. Otherwise the leader confirms again once it has them all. No timer is involved.

The model loses a record if the candidacy ends without the positions (`-DNO_CONFIRMED_POSITION`).

**Cost** Up to seven bytes per frame, and one record in each entry that expands or confirms ISRs. The third entry of a leader's failover follows at once, instead of with the periodic positions.

**Test** The `doesNotWaitFor` cases of `RecoveryProgressTest`, and `detectsRollbackToBeforeRecordOfForgottenBroker`. `ElectionSafetyTest` and `spec/partition.pml` check the new rule.
