# One peer's wrong clock decided the append time

**Found by** a model-run test of deletion.

**Symptom.** The leader and one of four peers were 8 days behind. After the correction, retention deleted 100 of 100 `LogAppendTime` records. A leader whose only connected peer was
30 days ahead dated records by that clock, and nothing after them expired.

**Cause.** The lower bound of the append time was the earliest peer's clock, and the controllers counted only without peers.

**Fix.** The bound is the median of the leader, its connected peers and the controllers. It also bounds the start of a tombstone's retention.

One case remains. If a broker without peers and its controllers all start ahead and are corrected together, that cannot be told from a wrong backward step of a shared
clock, after which retention would delete early. The timestamps stay ahead until the broker restarts.

**Cost.** A majority of those clocks that is ahead now dates batches ahead.

**Test.** `RetentionClockScenarioTest.datesBatchesByMajorityWhenPeerSharesClockThatIsBehind` and `datesNoBatchByOnlyConnectedPeerThatIsAhead`.
