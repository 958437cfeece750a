# The balancer did not slow down for overloaded brokers

**Found by** benchmarks that put the full load on a cold cluster with a scattered layout.

**Symptom.** Writes stalled for 5 to 80 s while the balancer moved 10,000 partitions a minute.

**Cause.** Only the bytes to copy paced the moves, and new partitions are small. Each move also costs CPU time on its old and new replicas.

**Fix.** A broker that reports a work delay above the session timeout takes part in at most four moves at a time. The relief of a hot broker is exempt.

**Cost.** An overloaded cluster reaches its better layout later.

**Test.** `BalancerLimitsTest.limitsRunningMovesOfLateBrokers`.

**The stalls are shorter, but remain.** One run each of `bench` on four cores of a busy host, with this workload:

    {"brokers":24,"topics":240,"recordsPerSecond":30000,"producers":4,"leanShare":0.97,"leanProducers":12,"warmupSeconds":5,"durationSeconds":60,"randomTopicNames":true,"applicationSizes":[1,1]}

| Balancer | Lean producers' p99 and maximum (ms) | Leader moves | Records shed |
|---|---|---|---|
| Before | 6,193 and 13,042 | 2,564 | 1,161 |
| With the limit | 3,490 and 6,128 | 1,882 | 0 |
| Inactive (`load.report.interval.ms=600000`) | 1,180 and 2,179 | 0 | 0 |

A later pair of runs of 04e61213, with the same workload on four cores and `--seed 1`:

| Balancer | Lean producers' p50, p99 and maximum (ms) | Leader moves | Cores of the controllers | Cores of the stock producers |
|---|---|---|---|---|
| With the limit | 1,491, 4,456 and 7,340 | 461 | 0.45 | 0.54 |
| Inactive | 467, 3,555 and 6,128 | 0 | 0.26 | 0.27 |

That cluster delays writes by seconds without any move, and eight moves per second triple the median. Much of their cost is outside the brokers, so a lower limit per broker
may not help: each leader change probably makes the clients refresh all their metadata. Not moving at all would keep a cluster overloaded if its layout is the cause, and a
waiting period would only postpone the delay. Fewer and larger batches are untried.

**Second fix.** That guess about waiting ignored that much of a cold broker's overload is its compiler, which ends. A late broker now takes part in no such move during its first two minutes.
`BalancerLimitsTest.addsNoCopiesToOverloadOfColdCluster` shows that no work is added. It cannot show the latency, because its model has no CPU limit.
