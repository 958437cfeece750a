# The balancer did not slow down for overloaded brokers

**Found by** benchmarks that put the full load on a cold cluster with a scattered layout.

**Symptom.** Writes stalled for 5 to 80 s while the balancer moved 10,000 partitions a minute.

**Cause.** Only the bytes to copy paced the moves, and new partitions are small. Each move also costs CPU time on its old and new replicas.

**Fix.** A broker that reports a work delay above the session timeout takes part in at most four moves at a time. The relief of a hot broker is exempt.

**Cost.** An overloaded cluster reaches its better layout later.

**Test.** `BalancerLimitsTest.limitsRunningMovesOfLateBrokers`. The benchmarks needed separate machines and were not repeated, so it is not shown that the stalls are gone.
