# Failback returned a partition to a leader with a cut link

**Found by** a model-run test on real processes.

**Symptom.** With a min ISR of 3 and one cut link, the leader changed 12 to 20 times in 90 s.

**Cause.** `DisconnectedLeaderMoves` considered the links between brokers, and `Failback` did not. `SlowLeaderMoves` had the same omission.

**Fix.** All three use `PeerLinks`. An optional move goes only to a replica that observes every follower of the ISR alive. That also keeps a failback from shrinking the ISR at a min ISR of 2.

**Test.** `FailbackScenarioTest`.
