# A tick only under pressure

## Problem

The append rate alone selected the tick, so every write on a busy broker waited 8 or 16 ms however idle its machine was. A default batch of 16 KiB
counted as small, so its producer passed one read of 32 KiB per tick. After a failover, each of a producer's five retries waited for a tick too.

## Design

`CpuPressure` proposes an interval every 250 ms, and the append rate only limits it, because a tick that gathers nothing saves nothing.

| Signal | Why |
|---|---|
| The loop's elapsed time in callbacks | Unlike CPU time, it includes preemptions and the hypervisor's steal |
| Its mean wait for a core, from `schedstat` | The machine can be saturated while this loop is a third busy. The total wait would grow with the wake-ups of an idle machine |
| The peers' acknowledgement latency | A broker with spare cores must not flood a follower that has none |

A batch of 8 KiB is sent and synced at once. A leader change resets the interval to 0, and the next sample raises it again if need be, so there is no separate suspension.
Simulated machines report a fixed wait for a core. In the seeds, every third node reports none.

## First thresholds

Up at a utilization of 0.6, down at 0.35, an interval of 16 times the wait, and network threads from 0.5. Commit ba883d8d's thresholds, with
[the changes for large batches](large-batches.md), alternated with 6260601d on 32 AMD EPYC cores shared with the clients. Each cell has three runs of 5 or 6 s after a warm-up of 12 or 18 s.

| Load | Build | Produce p50, ms | p99 | End-to-end p50 | Brokers' cores |
|---|---|---|---|---|---|
| `quarter`, `lingerMs=0` | Before | 9.7, 9.5, 9.5 | 27, 24, 21 | 15.3, 15.3, 15.4 | 1.3, 1.2, 1.2 |
| | After | 3.0, 2.4, 2.7 | 12, 13, 11 | 2.9, 2.4, 3.3 | 5.7, 5.7, 3.4 |
| `standard` | Before | 22, 23, 21 | 51, 98, 50 | 31, 31, 29 | 4.8, 4.8, 4.5 |
| | After | 17, 16, 19 | 79, 73, 128 | 16, 15, 18 | 8.8, 9.3, 8.6 |

**Wrong guess: that network threads could start at half a core.** Without a tick, small requests reach that, and the hand-offs cost 2.7 cores on `quarter`.
**Wrong guess: that the wait for a core would show a busy machine early.** On `standard`, brokers and clients took 25 of 32 virtual cores, and the p99 got worse.
The thresholds became 0.45, 0.28, 32 times the wait, and 0.7 for network threads.

## Second thresholds

Commit 0cbdb220 alternated with fe1d4cc6, with warm-ups of 12 and 25 s, and one kill after the step of `standard`. It also has all changes to the failover.

| Load | Build | Produce p50, ms | p99 | Brokers' cores | Writable after the first kill | Producers' stall |
|---|---|---|---|---|---|---|
| `quarter`, `lingerMs=0` | fe1d4cc6 | 9.4, 9.3, 9.5 | 20, 18, 20 | 1.1, 1.0, 1.1 | | |
| | 0cbdb220 | 3.6, 3.2, 3.7 | 13, 14, 17 | 2.0, 2.1, 1.9 | | |
| `standard` | fe1d4cc6 | 20, 21, 22 | 37, 40, 44 | 3.4, 3.6, 3.8 | 86, 90, 168 | 691, 766, 623 |
| | 0cbdb220 | 16, 18, 20 | 38, 40, 51 | 7.6, 7.6, 6.5 | 104, 94, 102 | 1,100, 763, 1,312 |

On `standard` the brokers still doubled their CPU time for little, and the stall got worse. Most of it passes before the producers reroute, and their threads are nearly saturated there.
So a fourth signal was added: once the whole machine is half busy, the interval is the one for the append rate, and a leader change does not reset it.

## The peers state their pressure

With [one broker per machine](separate-machines.md), the machines were 84% idle, and yet produce p50 drifted between 14 and 21 ms. A round trip of 2 ms and a sync of 2 ms already reach the latency
that stood for a peer's pressure. A tick then adds to the peer's latency, which holds the tick up, and at 8 ms doubles it again. Brokers in separate data centers would have had a tick of 32 ms for ever.

From level 7 each replication frame carries the interval that its sender's own signals ask for, in three bits, and a broker takes the longest. Latency only stretches an interval that is at its limit.
A half-busy machine doubles the interval once per sample instead of taking the limit, because a dedicated machine is near that threshold without a tick and far below it with a short one.

CPU steal of up to 60% hid the gain on those machines. In one run each, a quiet second's longest latency was 17 to 30 ms with this change and ZGC, and 25 to 45 before.

## With the fourth signal

79969eae alternated with fe1d4cc6 on `standard`, with a warm-up of 25 s and one first kill per run.

| Build | Producers' stall | Writable | Producers rerouted | Brokers' cores | Stall at the return |
|---|---|---|---|---|---|
| fe1d4cc6 | 1,135, 725, 765 | 138, 220, 116 | 528 to 771 | 3.5 to 4.0 | 210 to 647 |
| 79969eae | 1,212, 847, 998 | 200, 124, 105 | 685 to 997 | 3.9 to 4.6 | 275 to 306, and once 1,780 |

That looked like a regression. Four later runs of the same code, on two other machines of that type, stalled for 827, 616, 900 and 649, so the difference is within the spread between runs.
The stall is [in the producers' JVM](client-backoffs.md#where-the-stall-of-standard-goes), and the tick accounts for at most two of its round trips.
