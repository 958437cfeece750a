# The wrong clock of a stopped peer confirmed a later jump

**Found by** a model-run test of the core.

**Symptom.** A follower stopped while its clock was 30 days ahead. When the leader's clock later jumped as far, retention deleted records that were seconds old,
although no two running nodes ever had a wrong clock.

**Cause.** `RetentionClock` extrapolated a peer's last reading for ever.

**Fix.** Only [connected peers count](no-cleaning-while-peers-are-down.md), and [a controller must agree](peers-confirmed-shared-clock.md).

**Cost.** None beyond those fixes.

**Test.** `RetentionClockScenarioTest.keepsRecordsWhenClockJumpsAfterThatOfAStoppedPeer`.
