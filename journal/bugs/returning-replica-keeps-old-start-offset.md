# After `recover`, a returning replica kept its start offset and deleted new records

**Found by** model-run tests of deletion and of recovery.

**Symptom** A replica whose log had been purged to offset 200 returned after `recover` had restarted the history at offset 10. It joined the ISR
as it was, and once it led, every replica deleted 190 new records. If the new log was shorter, it never rejoined.

**Cause** Only a log with records counted as diverged. And nothing compared a follower's start offset with its leader's.

**Fix** Whether a log predates an unclean election depends on its epochs alone, and such a log keeps only what a common epoch proves equal. Followers report
their start offset. A leader adopts a higher one from an ISR or ELR member, which could have been elected itself. Any other follower discards its log and copies it
again. Adopting from every follower was rejected: a deletion that only a deposed leader had applied would take effect whenever that broker returns.

**Cost** A leader that fails between a deletion and its replication copies that log again. Three node-to-node messages have new fields.

**Test** `ReturningReplicaTest.rejoinsWithoutItsOldStartOffset`, and in `ReplicatedOffsetsTest`, `newLeaderAdoptsStartOffsetOfIsrMember` and
`replicaOutsideIsrCopiesRecordsThatOnlyItHasDeleted`
