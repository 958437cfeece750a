# An ELR member that had lost power never replaced a leader that it could not reach

**Found by** a review of the documented limits.

**Symptom** Two replicas reached each other and the controllers, and one had every committed record. The partition stayed unwritable until the links to its leader returned.

**Cause** `DisconnectedLeaderMoves` accepted only a verified disk as a proof, and not the commit bound.

**Fix** It applies `RecoveryRule.hasProof` to the position that the successor reports. A leader that was elected below the min ISR gives no bound, so it is still replaced only by a verified replica.

**Cost** A rolled-back ELR member is asked for its position repeatedly while the cut lasts.

**Test** `RecoveryProgressTest.replacesDisconnectedLeaderOnlyWithLogThatReachesCommitBound`. `spec/partition.pml` checks the new rule.
