# One machine with two brokers and a controller confirmed its own wrong clock

**Found by** a model-run test of deletion.

**Symptom.** That machine's clock jumped 8 days ahead, and retention deleted new records on all replicas, although two of three controllers were right.

**Cause.** [One peer and one controller](peers-confirmed-shared-clock.md) sufficed to confirm the time.

**Fix.** Most of the controllers that answer must have reached the time, and so must most of all known clocks. A second test then cut the broker off from all controllers but the one
on its machine, with the same loss. So only the answers of a majority replace the earlier readings, which the monotonic clock carries forward.

**Cost.** Retention waits while half of either group is behind, and on a broker that has not reached a majority since its start. A majority of both that is ahead still deletes early.

**Test.** `RetentionClockScenarioTest.keepsRecordsWhenClocksOfLeaderPeerAndOneControllerJumpTogether` and `keepsRecordsWhenBrokersReachOnlyControllerThatSharesTheirClock`.
