# A leader with an unreadable tail did not yield to an ELR member that had a proof

**Found by** a model-run test of the core.

**Symptom** A leader below the min ISR had one damaged byte in an uncommitted record. An intact replica returned from a power loss, and the partition refused writes until the leader was restarted.

**Cause** The leader resigns only if the election will have a winner. For a member that had lost power, it required that all candidates were reachable, and ignored the commit bound.

**Fix** A follower reports its caught-up epoch with its position, and the leader also resigns if an intact ELR member reaches the bound.

**Cost** One field in that message.

**Test** `ElectionEvidenceTest.leaderWithUnreadableTailYieldsToElrMemberThatReachesCommitBound`
