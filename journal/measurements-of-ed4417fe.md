# Measurements of ed4417fe

These were the published figures before the [stretched tick](messages-per-record.md#a-tick-that-follows-the-acknowledgements), the work on [a broker's return](broker-return.md) and on the [controller's takeover](controller-takeover.md). The probes of that build added 120 to 200 ms to `writable`, and it blamed planned moves on controller faults.

## Full size

One run of 25 minutes acknowledged 3.05 billion records through 42 faults. No send failed, no record was missing, duplicated or reordered, and no group rebalanced.


| Ten minutes before the first fault | Target | Measured |
|---|---|---|
| Rate | 2,000,000 records/s, 99.9% acknowledged in each minute | 2,000,000; at least 99.978% |
| Consumers' lag | Not growing | 21,000 records after the first minute, 35,000 after the last: 18 ms of the load |
| Produce p50 and p99 | p99 50 | 53 and 281. The lean driver's were 58 and 260 |
| End-to-end p99 | 80 | 274 |
| Cores | 256 for the brokers | Brokers 97, controllers 1.0. The busiest machine was 92% busy |
| 200,000 new partitions are writable | 10 s | 8.7 s |

| Event | Faults | Target | Writable | Stall | Stall at its return |
|---|---|---|---|---|---|
| Broker crash | 5 | Writable in 100; stall 250 | 528 (1,228) | 590 (1,966) | 823 (1,212) |
| Broker paused | 5 | Writable in 500 | 660 (1,134) | Until it resumes: 4,014 (5,833) | |
| Broker and active controller | 5 | Writable in 1,000 | 1,063 (1,303) | 1,442 (2,343) | 823 (1,786) |
| A rack of 50 brokers | 1 | Writable in 2,000 | 2,836 | 5,079 | 5,997 |
| A machine is cut off | 5 | Writable in 500 | 2,364 (3,951) | Until the link returns: 8,159 (13,828) | |
| A machine is cut off from the controllers | 5 | | 5,173 (5,929) | 672 (946) | 1,044 (2,523) |
| A machine loses power | 5 | Writable in 500 | 2,538 (30,024) | 4,653 (30,671) | 1,729 (4,719) |
| Active controller crash | 5 | Next metadata change in 100 | That change: 506 (2,032) | 864 (930) | |
| Active controller paused | 5 | The same in 500 | That change: 597 (728) | 602 (725) | |
| Three of five controllers are down for a minute | 1 | No effect on clients | | 1,147 | |

These clients had the default `request.timeout.ms` of 30 s, so they wait for a silent broker until it returns. The network and power faults began 1 to 2 s after their
recorded times, so their figures are upper bounds. **A controller fault must not move leaders, and one did:** a live broker was fenced 1.5 s after the first
controller crash, and its 380 leaderships moved away and back. The benchmark therefore reported the run as failed.

## Load, on the eighth layout

| Measure | Target | Measured | 0.1.0, alternating on the same machines |
|---|---|---|---|
| Produce p50, three runs | | 52, 54, 46 | 328, 334, 328 |
| Produce p99 | 50 | 206, 206, 228 | 1,417, 1,466, 1,425 |
| End-to-end p99 | 80 | 209, 194, 214 | 1,376, 1,409, 1,376 |
| The lean driver's produce p99 | | 177 to 377 | 33,000 to 40,000 |
| Busiest machine | 60% | 88%, 88%, 94% | 96% |
| Brokers' cores at 5,000 records/s | 2 | 6.7 | 7.7 |

On other sets of machines the p99 was between 75 and 207 ms. The slowest machine sets it. The following were run once each.

| Load | Target | Measured |
|---|---|---|
| Rising rate | No collapse, no fencing | p99 231 at 400,000 records/s and 373 at 550,000. Of 800,000, 777,000 were acknowledged, with p99 9 s. No fencing. Twice the peak was not offered |
| A cluster that 0.1.0 created | p99 50 in 10 minutes, then no moves | p99 by minute: 864, 330, 99, 107, 81, 77, 75, 79, 75, 110. The balancer made 363 moves in 6 minutes, none in the next 5, and then 8 |
| Random topic names, created one by one | The same | **Failed.** In the first minutes records waited for over 90 s, which ended three of four generators. The fourth then had p99 33 to 43 |
| Mixed sizes and rates | p99 50 | **Failed.** p99 8.3 s in the first step, and the largest application's consumers fell behind a retention of 120 s |
| Scattered: every producer writes to every topic; 8 machines | p99 100, on 12 machines | **Failed.** p99 1.2 s at 60,000 records/s. At 250,000, 95% were acknowledged, with p99 10 s and one fencing |

## Failover, on the eighth layout at full load

| Event | Faults | Target | Measured |
|---|---|---|---|
| Broker crash | 10 | Writable in 100; stall 250 | 302 (811); 388 (1,327), and 259 (1,491) at its return |
| Consumers, in those crashes | 10 | The stall + 250; no rebalance | 557 (1,483); none |
| Silent broker, `request.timeout.ms=1000` | 10 | Writable in 500; stall 1,500 | 593 (763); 1,200 (1,630) |
| Active controller crash | 10 | Next metadata change in 100 | 255 (338) |
| Silent active controller | 10 | The same in 500 | 419 (569) |
| Data path, in those controller faults | 20 | p99 within twice the normal 207; no leader change | 157 (459) and 181 (266). Up to 80 leaders moved during the first two crashes; the cause was not established |
| Broker and active controller together | 5 | Writable in 1,000 | 391 (457) |
| A rack | 3 | Writable in 2,000 | 1,488 (2,241). Its ISRs were not full 35 s after its return |
| Graceful restart | 10 | No failed send; stall 150 | None; 458 (766), and 537 (5,702) at its return |
| Restart after 10 s | 5 | In every ISR in 5 s | Over 16 s |
| One machine with 100 ms of delay; with a capped disk | 1 each | p99 within twice the normal 100 | 240 to 463; 389 to 565. Nothing moved |
| Power loss of all machines | 1 | Writable in 10 s | 15 to 25 s after the start command. One generator's consumers had not caught up 90 s later |

No acknowledged record was found missing, duplicated or reordered. On a slower set of machines, one after the other:

| | Records/s | Produce p99 | Broker crash: writable | Stall | Broker and controller: writable | A rack: writable |
|---|---|---|---|---|---|---|
| This build | 250,000 | 166 | 680 (1,184), of 6 | 872 (2,785), and 1,577 (2,802) at its return | 1,095 (1,270), of 2 | 6,969, and a stall of 27.5 s at its return |
| 0.1.0 | 250,000 | 1,344 | 4,039 (26,542), of 6 | 4,415 (5,767), and 4,743 (11,993) at its return | 2,141 (2,178), of 2 | 4,964, and a stall of 32.4 s at its return |
| Tuned Apache Kafka, which does not sync | 2,500 | 2,300 to 3,000 | 16,077 (17,594), of 2 | 8,339 (9,503) | | |

Kafka saturated these machines even at that rate, and did not recover from a third crash within 90 s. Six of its brokers on 4 cores is not a size that it is meant for.

## One machine

Medians of three runs that alternate with 0.1.0, on 32 AMD EPYC cores shared with the clients: `quorumlog bench -w WORKLOAD --warmup 20 --duration 10`,
with a warm-up of 15 s for `dense`. The figures of 0.1.0 are in parentheses.

| Workload | Records per CPU-second | Produce p99 | End-to-end p99 |
|---|---|---|---|
| `quarter` | 13,900 (12,100) | 19 (19) | 46 (28) |
| `standard` | 14,900 (12,200) | 51 (59) | 63 (70) |
| `dense` | 64,500 (63,400) | 22 (23) | 23 (25) |

After a broker crash in `standard`, its partitions are writable in 99 (94), producers stall for 241 (193), or 617 (1,141) at their first failover,
and the restarted broker is in every ISR after 1,958 (1,407).

In one run of `quorumlog bench stress`, no node exited or was fenced. An unrelated producer's worst latency, against a target of 100, was 502 beside slow consumers,
110 to 180 beside six other loads, and under 100 beside the rest. Three loads were not run: `producer-restarts`, `compacted-updates` and `sparse-replay`.
