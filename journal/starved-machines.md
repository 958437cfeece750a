# Many starved machines

The [full-size run](separate-machines.md#full) failed through the reactions to machines that lacked CPU time: 383 slow brokers, 104,000 ISR shrinks in three minutes, 32 live brokers fenced,
and 15,182 partitions without a third replica when a rack failed. Times are in milliseconds.

## The slow-broker rule

It compared a broker with the median, and stopped only above a third of the brokers *at one instant*. A fifth of the machines, slow in turn, passed both tests for ever.
`StarvedFleetTest` reproduces that (simulated). Avoiding a machine costs redundancy and the CPU time of others, so the rule now has four limits.

| Limit | Design | Rejected |
|---|---|---|
| It is for outliers | It counts the machines that were outliers in the last 5 minutes. Above one in 50 it adds none, and above twice that it releases all | A count of brokers: one machine has six. One threshold: a second's slowness elsewhere would end the avoidance of a broken disk |
| It yields to failures | It releases all while a quarter of the brokers are fenced | Counting fenced machines against the budget: a large fleet always has a few. A first version allowed a third for fenced and slow brokers together, which ended the rule in a cluster of five with one down |
| The spare stays usable | When a slow replica falls 1 s or a window behind, high watermarks wait for it, for at most 10 s, without a metadata change | Readmitting it to the ISRs, which is churn. Moving only leaderships, which removes no wait |
| A broker can recover | Evidence accumulates, and a repetition lengthens the onset instead of the exclusion ([bug](bugs/slow-broker-never-recovered.md)) | |

The costs: a broker that lacks throughput delays its partitions as if the rule were off, and a broken disk among starved machines is not avoided. The first run below had such a machine, with 18% I/O wait.
Two machines that become slow at once in a cluster of under 100 are not avoided either.

**Wrong guess in a test:** that a small window limits a follower. One frame may exceed the window, so the test passed without the wait until it also had small frames.

## Fencing

In the first run below, all but one of the false fencings were for heartbeats that were 307 to 638 overdue. A starved machine pauses rarely and for very different times, so its last 5 to 10 s predict little.

| Option | Outcome |
|---|---|
| A session timeout of 1 s for all | Not built: every frozen broker would cost 0.7 s more |
| Report steal time or run-queue waits in heartbeats | Not used for timeouts: a pause also has other causes, and not every guest sees steal |
| Eight times the longest pause of 30 to 60 s, up to 900, shared within a host | Chosen. 900 leaves the clients a second of the 2 s target. Leaders time their followers out by the same rule, or each tolerated pause would shrink ISRs instead |
| A late event loop that is runnable gets the longest stall timeout | Chosen. A loop that spins is now fenced after 8 s instead of 2 |

## At full size

400 brokers on the same 64 machines, one run each, the second with [cheaper checkpoints](sync-and-checkpoint-cost.md) too. The changes were measured only together. Triples are the median, ninth and worst of 32 generators.

| | 0.7.0 | 240c7187 |
|---|---|---|
| Live brokers fenced | 17 | 2, on one machine with 37 to 58% steal, 1,130 and 1,370 overdue |
| Times that a broker became slow; machines | 36; 9 | 8; 1 |
| The frozen broker was fenced when overdue by | 315 | 381 |
| Produce p99 without a fault | 692, 1,221, 4,096 | 602, 2,376, 6,783 |
| The lean driver's longest latency without a fault | 7,569 | 33,817 |
| Stall in the rack's loss | 2,122, 6,551, 9,504 | 3,353, 4,080, 6,954 |
| Stall at its return, after 40 s | 2,456, 3,966, 7,566 | 2,426, 5,176, 9,360 |
| Full ISRs | 47,554, 56,679, 65,300 | 56,183, 73,713, 75,154 |

So the churn and most false fencings are gone, and **latency is no better**. The worse tail of the second run is not explained. Its four worst generators had 11 to 34% steal themselves, against 3 to 9% in the first.

## One machine with 70% steal

**Wrong guess: that latency finds the worst machine.** In a third run, one machine lost 70% of its time for two minutes and set the whole tail: a p99 of 2,100, against 356 after it. None of its brokers became slow.
The meter deducts CPU waits, and the rack's return had probably used up the budget, which was not logged then. In the second run the same machine reported 50 to 90, like mild outliers, and 7 to 32 once its leaderships had moved, so it recovered and relapsed.

Steal time has neither defect. The machines' samples of the three runs, replayed:

| Threshold | Machines that reach it, in each run |
|---|---|
| 55% for 2 s | 7, 9, 5 |
| 50% for 4 s | 10, 8, 7 |
| 55% for 4 s | 6, 5, 3 |
| 60% for 4 s | 4, 3, 2. The culprit reaches it in 44 and 32 windows, and no other in more than 4 |

So a broker exceeds the limit from 60%, until it is below 30%, which allows for its lower load. Such machines have their own budget of one in 20. Ranking all outliers by latency was rejected, because the culprit's was no higher.

## Leaderships first

Leaving the ISRs tripled a rack's stall for the partitions concerned, and a later run of 400 brokers with 12% steal had 17,826 shrinks in two minutes. **Wrong guess: that moving only leaderships removes no wait.** It takes the clients' requests off the machine.
In the [small cluster](tick-length.md), one of three cores lost time to a busy loop, and the response was forced. Stock p50; p99 of two steps each:

| Emulated steal | No response | Leaderships move | The ISRs shrink too |
|---|---|---|---|
| 35%, in bursts of 10 ms | 46; 138 and 62; 192 | 47; 109 and 47; 127 | 40; 114 and 37; 71 |
| 60%, in bursts of 20 ms | 134; 557 and 92; 696 | 89; 324 and 56; 142 | 46; 169 and 36; 98 |

So the moves give four fifths of the gain at 60%. With db0d7173, a starved broker lost its leaderships as before, and its ISRs only after 10 s at 60% or more. In that run's samples, none of the machines that became slow stayed there so long, though they had left their ISRs.
**That was [undone](bugs/starved-broker-regained-leaderships.md).** At full size, fewer partitions lacked a replica before a rack failed, but no stall was shorter.

A lower threshold was rejected. Replayed on those samples, 60% gives 7 episodes in four minutes, 50% gives 22, and 40% gives 75. Each moves 3,000 leaderships twice, and the gain at 35% is about 50 ms.

## A rack's return

The second run's logs have no ISR shrink during the return, and new leaders reconciled in 112 at the median and 766 at p99. The stall is a lack of CPU time on the returning machines.

| Share of the returning machines' time, % | Before the faults | 15 to 25 s after the start | 35 to 45 s | 65 to 75 s |
|---|---|---|---|---|
| User and system | 53 | 64 | 59 | 56 |
| The optimizing compilers | 1 | 22 | 25 | 23 |
| Idle | 24 | 0 | 1 | 4 |

The surviving machines stayed 16% idle, with half as many leaderships again. Most returning ones got their 3,000 leaderships within 15 s, and generators that had been below 700 reached 2,000 to 5,000 at the times when the slowest machines got theirs.
The logs do not say which generator uses which machine, so that link is inferred.

| Change | Evidence |
|---|---|
| On a host with a late broker, brokers get their leaderships one after another | The above. It lengthens such a failback to about 35 s for six brokers |
| A follower whose acknowledgements are over 1 s late joins no ISR that can spare it | From reading the code: writes waited for a follower once its frames were *sent*, and 8 MiB are seconds of them. In `LaggingReturnTest` the longest write took 1,024 before, and under 100 after (simulated) |

Catch-up was left alone. Its minimum window only grows during a copy, but no measurement here blames it.

What stands in the way is the compilers' core per machine for over a minute, on machines that have a quarter of four cores to spare.

## With all changes

One run of f900aad8 on those machines passed, with [a lower CPU cost](../docs/performance.md#full-size) too, so no gain below belongs to one change.

| | Result |
|---|---|
| Live brokers fenced | None. The frozen one was fenced when 445 overdue |
| Slow brokers | 14, on three machines in turn, for 13 to 58 s, and none twice. Two machines had 60% steal, and latencies of only 13 to 37 |
| Stall in the rack's loss | 952, 2,119, 3,047 |
| Stall at its return | 1,134, 1,643, 1,838 |
| Full ISRs | 39,283, 45,316, 46,894 |

One machine was slow when the rack failed, so 9,000 partitions lacked a replica. All were writable after 1,553, against 12,776 in the failed run, but the longest stall was in their cells. **So the rule still costs some availability:** 3 s there, against a target of 2.

## Noise

The run of `bin/bench-noisy` that [printed nothing in 215 s](jit-warmup.md) most likely was too short: the command prints its result at the end. On four contended cores, 17 nodes with 50 ms syncs took 43 s to start, and the measured step
began more than two minutes after the command. That run, `standard` at 3,000 records/s with the code of 240c7187, had no election, fencing or leader change in 10 minutes.
Neither had a run of 30 minutes at 567c949a on the same cores, which acknowledged 5.5 million records with a stock p50 of 112 and a p99 of 320.

    bin/bench-noisy -w standard --rate 3000 --duration 1800 --with leanShare=0.9,producers=2,leanGroupsPerFetcher=12,topicConfig.retention.ms=60000
