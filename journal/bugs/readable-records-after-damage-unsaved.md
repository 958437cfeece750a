# Readable records after an unreadable range were discarded without a copy

**Found by** a model's review of an [earlier fix](rolled-back-log-beats-damaged-log.md), and shown in the simulator.

**Symptom** An election passed over the longest log, because a follower could not copy its last records. That replica then discarded all of them, the readable ones too.
After `recover`, a replica with a damaged batch among its diverged records saved none of them, and never rejoined the ISR.

**Cause** Only an operator's election made replicas save what they discard. And the copy to `diverged/` failed at the first unreadable batch.

**Fix** An election that passes over a longer log is recorded like an unclean one, so the duty to save survives any restart. The copy skips damaged batches, and logs their offsets.
A read error that may be transient skips nothing.

**Cost** The file is also written if the records were never acknowledged, which no node can tell. They do not return to the log, because it would have a gap before them.

**Test** `ElectionEvidenceTest.savesReadableRecordsOfLongerLogThatCannotBeCopied` and `ReturningReplicaTest.savesRecordsOnBothSidesOfUnreadableRange`
