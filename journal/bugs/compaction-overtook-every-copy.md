# Compaction overtook every copy of a busy log

**Found by** a seeded simulation with `replica.chunk.bytes=512`, which did not converge in 60 s.

**Symptom.** A follower of a busy compacted partition stayed outside the ISR. In the test below it received 19 snapshots in 20 simulated seconds.

**Cause.** A snapshot covers the gaps below its offset. If the leader compacts beyond that offset before the copy has passed it, the follower meets a gap,
ends the session and requests another snapshot. The next session starts after the stall timeout with a new backlog, so nothing guaranteed an end.

**Fix.** A session whose follower has requested the snapshot limits the leader's compaction to the snapshot's offset or the sent offset, whichever is higher.
The limit ends with the session, when the follower is in sync, and while the leader's disk is nearly full. The test's follower now needs 2 snapshots.

A first version held the limit only on the catch-up connection. The follower then needed 4 snapshots, because a session changes to the live link and back while it is still behind.
A first copy sets no limit, because a throttled move can take hours and most copies are never overtaken.

**Cost.** During a repeated copy, which includes one that resumes after an interruption, the leader keeps newer records uncompacted, even after `max.compaction.lag.ms`.

**Test.** `CompactedCatchUpTest`.
