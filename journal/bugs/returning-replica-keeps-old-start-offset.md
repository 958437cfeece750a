# After `recover`, a returning replica kept its start offset and deleted new records

**Found by** model-run tests of deletion and of recovery.

**Symptom** A replica whose log had been purged to offset 200 returned after `recover` had restarted the history at offset 10. It joined the ISR
as it was, and once it led, every replica deleted 190 new records. If the new log was shorter, it never rejoined.

**Cause** Only a log with records counted as diverged. And nothing compared a follower's start offset with its leader's.

**Fix** Whether a log predates an unclean election depends on its epochs alone, and such a log keeps only what a common epoch proves equal. Followers report
their start offset. A leader adopts a higher one from an ISR or ELR member, or if a common epoch proves that the deleted records are its own. Any other follower discards its log
and copies it again. Copying in every case was rejected, because it would discard an intact copy of acknowledged records.

**Cost** A deletion that only a failed leader had applied takes effect when that broker returns. Three node-to-node messages have new fields.

**Test** `ReturningReplicaTest.rejoinsWithoutItsOldStartOffset`, and in `ReplicatedOffsetsTest`, `newLeaderAdoptsStartOffsetOfIsrMember` and
`leaderAdoptsStartOffsetOfReturningReplicaWithSameHistory`
