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
