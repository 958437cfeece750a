# Two brokers of one machine confirmed each other's wrong clock

**Found by** a model's reading of the code, and shown in the simulator.

**Symptom.** The clocks of a leader and one peer jumped forward by 8 days, and all replicas lost their records.

**Cause.** One peer was a sufficient second source, although brokers may share a machine.

**Fix.** A controller must confirm the time as well. Retention needs a quorum anyway, so that reading is always at hand. A cluster whose brokers and controllers all share one
clock still follows it.

**Cost.** Retention waits while the clocks of all reachable controllers are behind.

**Test.** `RetentionClockScenarioTest.keepsRecordsWhenClocksOfLeaderAndPeerJumpTogether`.
