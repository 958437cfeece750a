# The CPU cost of small keyed records

## Problem

At [full size](time-at-full-size.md), 0.7.0's brokers used 119 cores for 2 million records/s, and their machines were short of CPU time. Per broker that is 5,000 records/s, nearly each in its own batch,
over 500 led and 1,500 hosted partitions.

**Method.** Six brokers with that shape and `-XX:MaxRAM=2g` ran on three cores, and async-profiler sampled them from 100 to 200 s after the load began. That machine was overloaded by other work, so variants ran
as two clusters of four or five brokers **side by side** on the same cores, one run each, and only their CPU time and counts compare. *Quiet* runs had a 32-core AMD EPYC machine to themselves.

| Cause, in µs per record | 0.7.0 | Floor | How the floor is counted |
|---|---|---|---|
| Loop: sends, receives and polls | 10.5 | 5 | 0.19 round trips of 26 µs |
| Loop: decoding, appends, acknowledgements and fetches | 32 | 6.2 | 1 µs for each of three appends and two reads, and the bytes |
| Checkpoint: replay of the WAL | 3.4 | 0 | The loop has that state |
| Checkpoint: segments, manifest and spilled producers | 3.9 | 0.5 | One copy, checksum and write of three batches |
| Cleaner: merges of sparse segments and producer files | 5.0 | 0.3 | The same for a third of the bytes |
| WAL syncs | 4.6 | 0.7 | One of 107 µs per tick of 32 ms |
| Optimizing compiler | 6.3 | 0 | It falls for minutes |
| Collector, retention, heartbeats and the rest | 4.7 | 0 | |
| Sum | 70 | 12.7 | |

## Changes

| Change | Its own gain |
|---|---|
| The cleaner reads 64 KiB ahead. Its cache of 1 MiB had limited that to one page, so a merge made a device read of 34 µs for every 4 KiB | Rewrites fell from 7.9 to 2.7% of the broker, and the thread's time slices from 393 to 107 per second |
| The replay queues high watermark entries. Each had ended its log's [batching](sync-and-checkpoint-cost.md#a-checkpoint), and most batches of a sparse log are followed by one | The replay fell from 4.3 to 3.1%. With the first row, the thread took 9.0 µs instead of 13.7, and at full size 15.5 cores instead of 23 |
| Segments that expire within 8 minutes are not merged | About 2 µs: quiet runs took 6.3 with the presets' retention of 120 s, and 8.3 with a week's. **The presets therefore understate the cost of a long retention** |
| A leader's sync waits for the first frame of a peer, for up to half of the acknowledgement latency, and high watermarks share a sync | Simulated, with delays of 4 to 5 ms, the wait alone: 217 syncs instead of 384, at a mean latency of 28.8 ms instead of 28.4. Both, on real brokers: 12% fewer. The sharing (a5105cea) was removed again: with it, `CatchUpTest`'s copy slowed only to 0.36 of its rate while live writes were delayed, against a limit of a third. That test then passed only on [a lucky seed](checks-of-0.9.md#whether-the-changed-tests-are-as-strict-as-before) |
| On a busy machine the tick follows the wait for a core, whatever the append rate; and 12 fetch responses skip every second tick, however long | Not separated, and with the row above. At 2,000 records/s per broker: the loop 65 µs instead of 93, syncs 6.5 instead of 20, and 0.25 requests instead of 0.41. Produce p50 rose from 33 to 36 ms, and **end-to-end p50 from 43 to 71** |
| A link moves to its own thread only above 8 MB/s. The one large frame after a stall had moved it for a second | Those threads took 2 µs on starved cores, and 1.8 cores at full size. Afterwards they had under 0.3 cores there |
| The young generation has a minimum | [Below](#the-young-generation) |
| C2 leaves out the JDK's bytecode generator, which the AOT cache's profiles had it compile at each start | It had been the longest compilation, at 2.7 s of elapsed time, and 4% of the inlined bytes. The gain in total was within the noise |
| A leader's waiting appends are a linked list instead of a deque | 1% by the profile, and not measurable |

A longer tick also slows a few producers that each wait for their acknowledgement, and transactions, on a saturated machine. That was not measured. One such producer does not sustain a tick, which must gather four appends.

Quiet, on tmpfs, which hides the device reads: eight clusters of six brokers ran at once, each on two cores, with three seeds. This release includes its other changes until a5105cea. Latencies are the stock clients', in ms.

| Build | µs per record | Checkpoint thread | Produce p50 | p99 | End-to-end p99 |
|---|---|---|---|---|---|
| 0.7.0 | 46.0, 44.2, 44.3 | 8.5, 8.7, 8.6 | 18, 18, 18 | 52, 47, 51 | 73, 67, 71 |
| Now | 43.3, 39.5, 41.2 | 6.6, 6.3, 6.3 | 19, 17, 18 | 67, 43, 64 | 103, 81, 99 |
| 0.7.0; now, with a week's retention | 42.9; 42.1 | 8.5; 8.3 | 18; 17 | 43; 40 | 68; 71 |

On that machine's disk, with a week's retention and six clusters of three brokers, the checkpoint thread took 7.1, 6.8 and 7.7 µs instead of 10.5, 11.2 and 10.3. The totals were 57, 67 and 72 against 64, 82 and 76,
with compilers still busy, and the produce p99 36, 39 and 31 ms against 32, 66 and 46.

Without a disk and without steal the gain is 7%, the produce tail is no better, and the end-to-end tail is worse. The changes pay where device requests and messages are expensive. At full size, with a quarter of the earlier steal,
f900aad8 used 91 cores: loops 59 (64 before), checkpoints 11.5 (23), syncs 7.3 (9.9) and the collector 0.7 (2.9). Fetches fell from 235,000 to 136,000 per second, and syncs from 40,000 to 30,000.

## The young generation

G1 takes a pause that waited for a core for a long collection, and shrinks the young generation, down to 4 MB. A broker then paused 37 times a minute, for 1.3% of the time, although a collection needs about 5 ms on each of two threads, and the median pause took 18.
A Produce request waits for five brokers, so 6% of them met a pause.

| Young generation | Pauses per minute under load | Paused | Longest pause while 30,000 partitions x 3 are created on three brokers, ms |
|---|---|---|---|
| From 4 MB, as before | 37 | 1.3% | 130, 135, 138 |
| At least 15% of the heap | not run | | 289, 228, 355 |
| At least 25% (taken) | 17 | 0.67% | 285, 311, 254 |

The first two columns are from separate runs. For the last, the three clusters shared four overloaded cores. At full size, all brokers together paused for 1.2 s per second instead of 6.5, with less steal too. On the quiet machine the count did not change.

**The price is that last column**, which reaches the session timeout of 300 ms. A fixed young generation [once fenced brokers](saturated-machines.md#thousands-of-partitions) that way. None was fenced in these runs, nor in two with 60,000 partitions,
whose longest pauses were 206 and 257 ms instead of 113 and 61. The minimum was taken because every busy broker has the frequent pauses, and the long ones need tens of thousands of new replicas on a starved machine.

## Scattered producers

Quiet, a5105cea: 24 brokers on 18 cores and tmpfs got 125,000 records/s from 198 producers, [as before](paced-input.md#where-the-tail-comes-from). One run from cold, in steps of 25 s:

| Step | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Stock produce p50; p99, ms | 48; 502 | 21; 56 | 22; 60 | 20; 42 |
| Lean p99 | 754 | 64 | 66 | 50 |

That meets the targets of 1,000 and 100, on one machine. But a record cost 112 µs, of which **32 were reads of evicted producers**: 300,000 histories do not fit in the 9 MB that a heap of 512 MB gives them.
Two thirds belong to followed partitions, which check no sequence, and eviction took any log. It now takes those first. On three brokers of the overloaded machine, those reads then took 19 µs instead of 40.
The price is that a new leader reads all of its producers, and not only most.

Quiet, six clusters of four brokers then ran at once, each on three cores and tmpfs, with 20,000 records/s from 197 producers, `zipfExponent=0.7` and three seeds. The step began after 75 s.

| Build | Stock produce p99, ms | µs per record | Of those, producer reads | Records shed |
|---|---|---|---|---|
| 0.7.0 | 55,837, 1,532, 57,410 | 146, 149, not sampled | 54, 55 | 45,000 to 73,000 |
| 43074dc2, with all changes | 63, 49, 56 | 101, 100, 103 | 13, 13, 13 | 0 |

So 0.7.0 was past saturation there. In its third cluster, a process that the sampler took for a broker had ended, and the logs were not kept.

A lookup still decodes a block of every producer file. Stopping at the newest part would suffice for a batch that is in sequence, and was not built.

## Without a linger, and nearly idle

Quiet, a5105cea, `quarter` with `lingerMs=0`, three brokers on 12 cores. One run each, after a warm-up of 22 s. The target is a p50 of 2 ms and a p99 of 6.

| Variant | Produce p50 | p99 | Nodes' cores |
|---|---|---|---|
| Default | 3.2 | 11.7 | 1.9 |
| On tmpfs | 2.7 | 10.5 | 1.8 |
| Never a tick | 2.2 | 9.2 | 4.1 |

So neither the tick nor the disk explains the tail, and nor does the brokers' collector, which paused for 43 ms in all. The two stock producers, with 7,500 records/s each, and the compiler are the remaining suspects. They were not separated.

At 104 records/s per broker, a record still needs 2.25 syncs, 2.9 requests and about nine time slices of a loop. Timers are 2% of that profile, and the rest is the wake-ups of the record itself.
Only a tick would share them, and it would add its interval to every write of a cluster with idle cores. The idle target of 400 µs was therefore left unmet.

## Tried and dropped

| Variant | Result |
|---|---|
| Polling client sockets twice per tick instead of every 4 ms | The loop took 40.7 µs instead of 42.1, and the lean p99 was 442 ms instead of 248 |
| Uncommon traps again | 39.2 instead of 42.2, and 37.1 instead of 38.8. Without them C2 also has no intrinsic for `Unsafe.allocateInstance`, so each capturing lambda calls into the JVM: 1.6% of the broker. They stay off for [the first failover](jit-warmup.md) |
| One collector thread and no concurrent refinement, in that second pair | Paused for 0.60% of the time instead of 0.50% |

**Wrong guess: that the checkpoint was the cost of the checkpoint thread.** Half of it was the cleaner.

## What stands in the way

The loop takes 27 µs on a quiet machine, against a floor of 11. Apart from three system calls, no method has over 1.4% of the samples. The largest are first accesses: to a log's tail index, a producer's history, and the maps of replicas, sessions and load counters.
By a count in the code, a record passes about 30 objects of its partition on the leader and 15 on each follower, and a partition with 10 records/s has none of them in a cache. Only a flat layout of that state, or prefetching across a frame's entries, would change it. Neither was built.
At full size the loops' time [hardly follows the rate](time-at-full-size.md), so the messages of each tick cost more there than the records.

## Further measurements

**Six brokers of `eighth`** on two cores and tmpfs took 41 (43) µs of CPU time per record, against 44 (46) with 0.7.0, as the median and the worst of three clusters.
