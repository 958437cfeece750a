# A replication throttle kept a follower out of the ISR

**Found by** a model-run test: after a pause of 4 s, a follower of a partition with 1 MB/s and a throttle of 500 KB/s never rejoined.

**Cause.** Kafka's throttles were charged for new records too, and applied below the min ISR.

**Fix.** While an original replica is out of sync, only the backlog is charged. No throttle applies below the min ISR.

**Cost.** Catch-up traffic can then exceed the throttle.

**Test.** `ReassignmentTest.throttledFollowerRejoinsAlthoughProducersAreFaster` and `appliesNoThrottleBelowMinIsr`.
