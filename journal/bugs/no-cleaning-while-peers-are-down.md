# A broker whose peers were down neither expired nor compacted

**Found by** a model-run test of deletion.

**Symptom.** A broker that had restarted while its only peer was down ignored `retention.ms` and compacted nothing. A peer that had stopped with a wrong clock
blocked retention too.

**Cause.** Without a peer's reading the broker had no confirmed time, and a reading never expired.

**Fix.** Only connected peers count. Without one, [the controllers](append-time-without-peer-clock.md) and the monotonic clock confirm the time.

**Cost.** None.

**Test.** `RetentionClockScenarioTest.removesRecordsWhenPeersHaveBeenDownSinceStart` and `ignoresWrongClocksOfStoppedPeers`.
