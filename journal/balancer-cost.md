# What the balancer costs

## Problem

A steady run on 400 brokers moved 6,255 leaderships, and its first minute from cold once stalled a write for 34 s. With a million partitions, the balancer's loop took over a second of CPU time
every 5 s, also while a lost rack let it move nothing.

## Which moves earn their cost

Two runs before the change, on machines with 12 to 14% steal: 48 brokers on 8 machines, and 400 on 64. The table gives each generator's slowest stock write in each second of the larger run, in ms.

| Seconds of load | Topic had just moved | Samples | Median | 90% | Worst |
|---|---|---|---|---|---|
| 0 to 15 | No | 480 | 566 | 1,195 | 4,446 |
| 15 to 30 | No | 480 | 323 | 804 | 3,691 |
| 30 to 90 | No | 1,920 | 167 to 191 | 320 to 398 | 1,545 |
| 90 to 128 | No | 1,055 | 213 | 510 | 2,365 |
| 90 to 128 | **Yes** | 161 | 490 | 1,195 | 3,230 |

- **Wrong guess: that the balancer causes the cold stall.** The slowest writes came in seconds 3 to 15, and the first move after second 30. On 48 brokers the first copies started at second 14,
  on machines whose compilers used as many cores as their event loops. There too the slowest writes belonged to topics that had not moved. The 34 s did not recur, and remain undiagnosed.
- **3,696 of 6,019 moved partitions did not earn their cost.** Each generator's stock producer writes four topics, which `SHARED_CLIENTS` copied onto one broker. That saves this producer 55% of its requests,
  but by the cost model all 32 together save 0.4% of the cluster's load. Those moves made the slowest writes after the first minute.
- **The other 2,323 relieved hot machines.** Those that were checked in the samples had 8 to 22% idle time, where most machines had about 30%. These moves stay. Their gain in latency was not isolated.

## Changes

| Change | Reason | Evidence |
|---|---|---|
| Small applications gather only if they save 1% of the cluster's load together | The moves above | On the model, 4 such applications among 48 brokers stay, and 40 gather |
| Nothing is planned for a minute after the traffic reaches four times its peak | Code is compiled when traffic arrives, not when a broker starts. The earlier rule held back only brokers with a delay above the session timeout | On the model, no move in that minute |
| A machine's speed is not sampled in a broker's first two minutes, instead of 20 s | A returned rack would count as slow while it compiles | From reading; not measured |
| `MoveBlockers` reads groups before any model is built, and no plan is made while three quarters of the brokers are frozen | A rack's loss and return freeze every cell | Such a plan allocates under a fifth of a full one's bytes |
| One plan per 5 s and 250,000 partitions | A plan is linear in the partitions | A million partitions are planned every 20 s, so a hot broker's relief is up to four times slower there |
| Load reports stay encoded until they are read | Every controller decoded 52 bytes per partition every 5 s into its old generation, and copied the map of all reports at each arrival | Below |

**First attempt, which failed:** an application gathered only while its remaining saving exceeded a quarter of a broker's load. Large applications then stopped early, on 16.5 brokers instead of 12.6 among 400, and five tests failed.
The rule now looks at an application's size, which its moves hardly change.

## Results

**Simulated** brokers, 1,000 with a million partitions, and three controllers, all on four shared cores. The figures are CPU time of the `balancer` threads, which also receive the reports.

| | Before, one run | After, two runs |
|---|---|---|
| Active controller during a rack's loss | 10.7 s in 45 s | 0.07 and 0.08 s in 11 s |
| The same during the return | 8.3 s in 36 s | 0.55 and 0.10 s in 12 s |

The later runs also have grouped ISR proposals, which is why they are shorter. Each standby used 0.09 cores for reports before. The changes were not measured separately, and no gain in wall time is claimed:
an alternating comparison on a quiet machine ended without a result, because no run finished within its limit of 70 s.

## What remains

- A full plan at a million partitions still takes over a second, and a sample without a plan up to 0.4 s in cold code.
- Copies that have started go on during a failure.
- A new active controller takes its first sample as the peak, so a restart of the whole cluster under load is covered only by the older rules.
