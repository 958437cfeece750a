# A diverged replica discarded the only readable copy of shared records

**Found by** the simulator's `recovery` profile.

**Symptom** `recover` elected a log with an unreadable range. An intact replica returned, saved its diverged tail and emptied its log, including the records of that range.

**Cause** A log cannot be truncated below its high watermark, so it is copied again. Only the repair of an unreadable follower first checked that the leader can supply everything.

**Fix** The leader reads its whole log before it lets a follower with shared records start over. While it is damaged, the follower keeps its log, from which the range is repaired.

**Cost** One read of the log for each such follower.

**Test** `ReturningReplicaTest.keepsItsLogUntilLeaderCanReplaceIt`
