# After a power loss, the election waited for a broker that had left the ISR long before

**Found by** a model-run test of recovery.

**Symptom** Two brokers lost power just after one of them had been rebuilt. The partition then waited for the third, which had been dead for 20 s.

**Cause** The recorded WAL position of a replica that joins the ISR may precede its catch-up, so a rollback to that position would go unnoticed. To reveal it, every replica outside the
ISR became a candidate until the next position was recorded.

**Fix** Each replication frame carries the sender's synced WAL position. The leader names it in its proposal, and the controller records it in the entry that adds the replica.
The old rule remains for a recovery election that takes a replica from outside the ELR into the ISR.

Still open: a replica that left within 4 s before the ISR fell below its minimum, or before the controllers failed, is awaited for as long as that lasts. The other replicas' recorded positions
may precede records that it acknowledged. If one of their disks is then lost and the other rolled back, it holds the only copy, and the two answer as they would without the rollback.
Electing without it would break the first promise. `doesNotWaitForBrokerThatLeftJustBeforeIsrFellBelowMinimum` is expected to fail.

**Cost** Up to seven bytes per frame, and one record in each entry that expands ISRs.

**Test** `RecoveryProgressTest.doesNotWaitForLongGoneBrokerAfterAnotherHasJoinedIsr`. `ElectionSafetyTest` and `spec/partition.pml` check the new rule.
