# Failover and latency on separate machines

## Questions

One machine leaves these open, because its clients and nodes share cores, its network has no latency, and its disk serves every sync.

| Layout | Question |
|---|---|
| Dedicated: 8 brokers on 8 machines | Release 0.6.0 stalls longer than fe1d4cc6 on one machine. Is that the shared cores, or does a broker's crash take longer with one broker per machine too? Which stage is the longest? |
| Eighth: 48 brokers on the same machines | Does the tick that follows CPU pressure lower the p99 there? Does the schedule for the full size pass? |
| Full: 400 brokers on 64 machines | Do failover and latency hold at 2 million records/s, with a third of the brokers in a rack and default client timeouts? Does a rolling upgrade finish in 15 minutes without a failed send? |

All machines are AMD EPYC virtual machines whose network tunnel uses their own cores. The hypervisor took 0 to 65% of single machines for tens of seconds, so one run ranks nothing. Times are in milliseconds.

## Dedicated

Four generators of stock clients, 40,000 records/s, a first kill and then a graceful restart of another broker. One run each, in this order.

| Build | Produce p50; p99 | Records per CPU-second | Writable | Stall | Its return | Graceful stop; return |
|---|---|---|---|---|---|---|
| 0.6.0 | 14; 39 | 8,200 | 64 | 154 | 326 | 106; 127 |
| fe1d4cc6 | 23; 92 | 13,600 | 65 | 182 | 131 | 164; 165 |
| 0.6.0 with the [peers' pressure](tick-under-pressure.md#the-peers-state-their-pressure) and a [larger heap](garbage-collector.md#a-heap-that-is-too-tight), up to 60% steal | 14; 76 | 9,000 | 117 | 232 | 150 | 131; 1,170 |
| The same with ZGC, up to 49% steal | 35; 122 | 10,500 | 94 | 173 | 299 | 37; 88 |

So the longer stall of 0.6.0 does not show with one broker per machine. In its kill, the fencing was decided 23 after the first link closed, committed 25 later, applied after 12 more and reconciled after another 20.
The stalls of 326 and 299 at a return hit one generator each, and no broker logged a cause. In the run with 1,170, three broker machines had 37 to 60% steal.

**Wrong guess: that the tail without a fault comes from the disk.** A probe beside each broker timed a sync every 20 ms and a real-time wake-up on each core. Few of the slow writes coincided with a slow sync.
Long stretches came from the tick, and single ones from garbage collections.

## Eighth

| Run | Result |
|---|---|
| 0.6.0, four first kills | Stalls of 993 at the median and 6,006 at worst, and one live broker fenced. One machine had 51 to 65% steal for 40 s, its brokers were late by 832, and two of the victims ran on it |
| The schedule for the full size, once each, at f2cdbe4d | Kill 303, graceful restart 413, frozen broker 998. A rack 777, its return 1,921, and full ISRs after 30 s. A machine's power loss stalled one Java producer for its 30 s |
| 0.6.0 to f2cdbe4d, the controllers and one rack, one broker per machine at a time | 18 brokers in 123 s, no failed send, and a longest latency of 537. The warm-up without a fault reached 455 |

## Full

400 brokers on 64 machines in three racks, 5 controllers and 32 generators, all with 4 cores. Default client timeouts. Both runs used the same machines, one after the other.
In the second, the median broker machine lost 10% of its time to the hypervisor, 14 lost over 20%, and 7 lost 30 to 56%, as means over five minutes. The brokers and the tunnel need about 65%.

### The upgrade from 0.6.0 to 2bbb7dc1

No machine may run a command on another here, so each ran `upgrade --parallelism 1` for its own nodes, rack by rack. The controllers took 55 s. The first rack's 134 brokers took 307 s, and its fastest machine 123.
The other racks were held back so that they would not overlap with it, and the script then failed to release the second. **So only a third of the brokers was upgraded,** and 16 minutes for all is an extrapolation.

All 1.4 billion records were acknowledged and correct. Over the ten minutes, stock produce p50 was 86, p99 725, and the longest latency 9,896. The cold first minute of 0.6.0 alone reached 8,480. 34 live brokers were fenced, about half of them for a stalled loop or disk, in groups of one machine.

| What broke | Outcome |
|---|---|
| After its first broker, `upgrade` waited 45 s for the leaderships of slow brokers that it had not restarted | It awaits only the selected ones, and at most `--node-timeout` |
| A follower logged "stops following" | [Fixed](bugs/catch-up-overtook-its-start.md). The second run, which preceded the fix, had 175 more, on one broker that had just left those ISRs |

### The faults, at 02fa0285

**The run failed.** No acknowledged record was lost, duplicated or reordered among 1.5 billion, and no group rebalanced. But the lean driver shed 48,489 records before the first fault, 32 live brokers were fenced, and all three
controller crashes coincided with changes that the slow-broker rule made, which the check does not tell apart. [docs/performance.md](../docs/performance.md#full-size) has the table.

| Observation | Reading |
|---|---|
| Without a fault, the generators' p99 ranged from 105 to 1,393 | A generator's cell is as slow as its most starved machine. The stalls of single brokers' faults, taken over all generators, are mostly this noise: a crash was writable in 350 |
| 182 brokers were found slow, 383 times in all. The first three minutes had 104,000 ISR shrinks and 32,000 leader changes | The rule is meant for one bad machine. Here it kept moving work between machines that all lack CPU time. Whether that helped or hurt was not tested; the next run should alternate with `broker.slow.latency.ms=0` |
| When the rack failed, 15,182 partitions lacked a replica, and were writable only after 12,776 | Their slow replicas had to catch up and rejoin first. So the rule costs availability in a rack's loss. On 48 brokers with full ISRs, the stall was 777 |
| The rack's return after 150 s stalled for 9,392, and its ISRs were not all full after 80 s | Slow brokers stay outside ISRs, so the column cannot end. The stall is not diagnosed |
| A power loss stalled Java producers for 30 s | Their request timeout, as before |
| Brokers used 102 cores, a fifth of them for checkpoints, against 86 in [the third keyed run](full-size.md#the-third-keyed-run) | Other machines, the catch-up of those ISR changes, and code without uncommon traps all contribute. They were not separated |

So the question is answered only for correctness. The latency and failover rows do not hold on machines of which a fifth are starved, and the run on 1,000 brokers has to wait for one that passes.

## Dedicated, alternating

Other machines than above, whose worst broker machine lost 2 to 14% of a run's time. Each run had a new cluster, 45 s of warm-up, a step of 15 s, a kill with an outage of 3 s, and a graceful restart of another broker. Run N killed broker N in both builds.
All nodes of 42a484a9 had completed their JIT warm-up. The balancer moves partitions during the first minute of this load, so leader changes were not new to the brokers, but a crash was.

| Five runs each | 42a484a9 | fe1d4cc6 |
|---|---|---|
| Stall in the kill | 157, 165, 107, 204, 159 | 204, 205, 208, 274, 190 |
| At its return | 126, 155, 117, 61, 92 | 152, 135, 153, 169, 138 |
| Writable | 50, 73, 1,073, 1,090, 80 | 66, 90, 66, 84, 70 |
| Consumers' stall | 763, 404, 440, 270, 232 | 877, 230, 237, 278, 194 |
| Graceful stop | 70, 73, 103, 98, 66 | 146, 135, 273, 112, 193 |
| Its return | 76, 85, 87, 113, 208 | 149, 165, 296, 286, 145 |
| Produce p50 | 13.6, 12.4, 13.8, 14.6, 17.0 | 21.1, 21.1, 22.8, 20.7, 19.3 |
| Produce p99 | 34, 28, 41, 35, 49 | 45, 88, 55, 50, 36 |
| Records per CPU-second | 8,188, 7,570, 7,412, 8,019, 9,108 | 13,960, 13,386, 12,867, 12,850, 13,005 |

The crash's gain is small, and its ranges touch. Two results are not diagnosed. The probe needed a second twice although no producer waited that long; it retries a partition whose replicas have moved once per second, which may be why.
And the consumers' median stall is worse than before.

## Further measurements

**The end-to-end p99** of the alternating dedicated runs was 55 (65) for 42a484a9, and 72 (98) for fe1d4cc6, the release of feature level 5, as the median and the worst of five. A broker now spends spare CPU time on latency, which is why it handles fewer records per CPU-second.
