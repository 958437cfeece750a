# Messages per record

## Problem

Twelve brokers on one machine carried the design's load per broker, but 400 carried a tenth of it. On 48 brokers and 8 machines
(the *eighth* layout), release 0.1.0 had a produce p99 of 803 ms at 95% CPU. Each topic had 48 leaders, so a consumer's fetch returned
about one record, and a broker's cost grew with the cluster. [Placement](cells-and-balancer.md) removes that fan-out. This entry
is about what remained: a broker woke up for every request, although a busy broker does nothing with one before its next tick.

All figures here are from AMD EPYC virtual machines whose network tunnel uses their own cores. The hypervisor took 0 to 12% of a broker machine's time
and up to 27% of a load generator's, and the same work needed 43% of one machine and 80% of another.

## The roofline

Per broker and second, at 5,200 records/s, with applications of 12 brokers and 6 producers:

| Messages, both directions | 48 leaders per topic, 8 peers | 1 leader, 4 peers, 8 ms tick |
|---|---|---|
| Produce requests and responses | up to 8,000 | 1,200 and 750 |
| Fetch requests and responses | up to 20,000 | 1,250 |
| Replication frames and acknowledgements | 2,000 at a tick of 16 ms | 2,000 |
| Heartbeats and their answers | 200 | 28 |
| Sum | 30,000, which queueing then reduces | 5,200 |

A message costs about 10 µs in the broker's system calls and as much again in the tunnel. Six brokers then need 0.6 core for messages, 0.25
for 750 syncs, and 0.6 for 15,000 appends and 10,000 reads each at the 4 µs that one takes with cold caches: **about 1.5 of a machine's
4 cores.** Latency cannot be below 5 ms of linger, one tick, two round trips of 2 ms and a sync: about 20 ms for the slowest record of a quiet machine.

## Width and peers

Explicit assignments on one warm cluster, 250,000 records/s, one step of 20 s each, before any change to the broker:

| Leaders per topic | Peers | Stock produce p50, ms | p99 | Broker cores | Of those, event loops | Requests per record |
|---|---|---|---|---|---|---|
| 4 | 4 | 61 | 172 | 12.7 | 9.3 | 0.59 |
| 2 | 8 | 63 | 162 | 12.8 | 8.8 | 0.46 |
| 2 | 4 | 53 | 137 | 12.0 | 8.7 | 0.48 |
| 1 | 8 | 56 | 132 | 12.1 | 8.8 | 0.35 |
| 1 | 4 | 47 | 165 | 12.0 | 8.2 | 0.34 |
| 1 | 2 | 39 | 94 | 11.5 | 8.1 | 0.32 |

**Wrong guess: that CPU would follow the number of requests.** Halving them saved 13%. A profile of the loops was flat: 27% in system calls, and no
Java method above 2%. A batch of a partition with 10 records/s finds nothing in any cache, and six JVMs evict each other's code at every
wake-up. Peers matter for another reason: a request covers many partitions, so it waits for the slowest of all its leader's peers.

## Changes

Variants were switched within one run, in steps of 10 s, twice in the same order, with 1 leader and 2 peers. Each row includes the ones above it,
except where it says otherwise. The first round still had 2 to 3 cores of compilation in it, and every switch caused more. The benchmark then also scraped every broker's
metrics at each step, which ran cold code and delayed the samples of slow machines, so the cores are rough. It now scrapes only before and after the steps.

| Variant | Cores of all nodes | Stock produce p50, ms | p99 | End-to-end p99 | Kept |
|---|---|---|---|---|---|
| None | 12.7, 11.1 | 28, 28 | 72, 86 | 80, 93 | |
| Client sockets are read once per tick | 11.4, 10.5 | 27, 26 | 77, 61 | 84, 67 | yes |
| Tick of 16 ms instead of 8 | 11.4, 10.6 | 26, 26 | 67, 68 | 76, 75 | no |
| Fetches are answered every 32 ms | 12.3, 9.5 | 27, 26 | 77, 54 | 96, 79 | yes |
| High watermarks wait up to 1 s for the partition's next batch | 10.6, 10.0 | 25, 25 | 70, 49 | 92, 76 | no |
| Checkpoints and compilers at nice 19 | 10.8, 9.9 | 25, 26 | 64, 58 | 86, 81 | no |
| Loops ask the scheduler for slices of 0.3 ms | 13.0, 9.9 | 26, 26 | 64, 57 | 85, 80 | no |
| That, with a throttle time of 20 ms in every Produce response | 11.4, 11.3 | 35, 31 | 84, 71 | 101, 95 | no |
| The row before it, with the tick of 8 ms again | 13.4, invalid | 24, 22 | 65, 61 | 84, 79 | |

- **Reading once per tick.** After a small Produce request or Fetch response, the connection leaves the epoll set until just before the next tick. An earlier
  attempt slept through all input and was [dropped](cost-per-wake-up.md), because every hop of a failover then waited too. Per connection, nothing
  else is delayed: nodes, large requests and consumers with a backlog still wake the loop.
- **Pacing by throttle time** (2125d6de, removed in 4813dfe1, with the lazy high watermarks). A producer is not throttled between a request and
  its response, so the pause must span a whole further tick to save one request. It added that much latency, and clients report it as quota
  throttling. **Pacing by delayed responses** is what the tick does: with five requests in flight, a slower broker gets larger ones.
- **Real-time priority for the loops** doubled p50, from 36 to 64 ms, in an earlier run. The tunnel and the kernel's block workers are on the path of every
  write, and then waited for the loops.

**Wrong guess: that 8 ms would also do for four peers.** The table was made with two, and the tick's doubling was removed on its strength. With the default of four,
the busiest machine was then at 89% and p99 at 120 ms; with 16 ms again they were 82% and 100 ms, and syncs per record fell from 0.031 to 0.017 (one run each, on the same machines).

Also tried, without a gain that exceeded the noise. Each ran on other machines than its control, except the first, and the same build's p99 ranged from 50 to 200 ms between machines:

| Variant | Result |
|---|---|
| Each cell ticks in its own phase, so that the brokers of one machine take turns | p50 36, 36 ms against 39, 33 in one run, and 48, 49 against 61, 46 in another |
| No uncommon traps (`PerMethodTrapLimit=0`), compilers at nice 19 and huge pages for direct memory, together | p50 41 to 61 ms against 33 to 48; the compilers were still busy after three minutes |
| C1 only, so that a failover deoptimizes nothing | Event loops took 11.8 cores against 7.3 to 7.6, and a kill still stalled for 512 to 778 ms |
| Two peers instead of four | With 16 ms: p99 82 against 100 ms, and a kill's stall 635 against 786. With 8 ms: 80 to 102 ms. Four stay the default, because two give each survivor half of a failed broker's leaderships |

Self-clocked group commit is what a lightly loaded broker does: one sync at a time, and frames as they come. At 5,000 records/s in all it made 2.8 syncs per record and kept the
machines half busy, so it was not tried at the full rate.

## Nodes before clients

An iteration used to handle every ready socket in epoll's order. Client input now gets 4 ms per iteration and then waits in a queue, node connections are
flushed first, and woken fetches are answered 128 at a time. This bounds what a burst of clients adds to each hop of a failover. Its own gain was not measured,
because cells had already removed most such bursts.

## Metadata

A fencing used to invalidate every encoded topic on every broker. An entry now lists the brokers of its replicas, and only their state matters.
The broker list is encoded once per change.

Metadata requests still wait for the controller's barrier. The plan was to skip it unless a topic is unknown or a broker suspected. But the broker that a client
asks after a crash is usually no peer of the crashed one and suspects nothing, and a stale answer costs the client 100 ms. With cells only the crashed broker's
own 30 or so clients ask, instead of all 8,200, so the barrier's load no longer follows the cluster's size.

## A tick that follows the acknowledgements

The p99 was still 75 to 230 ms, depending on the machines. Counters in each broker showed where a write waits. On a quiet machine a timer is 0.7 ms late, a sync takes 1.5 ms and
a peer's acknowledgement 10 to 13. While the hypervisor takes a quarter of a machine's time, they are 5, 15 and 30 ms. Five of eight machines take part in each Produce request, so that one sets the p99.
**Wrong guess: that checkpoints cause the tail.** On a quiet machine the longest sync of a second rarely exceeded 20 ms.

Two rules made a late machine later. A frame that arrived in the second half of an interval waited for the next tick. And the tick stayed at 16 ms although a round took longer,
so the machine that was short of CPU time received frames as fast as before.

Each column is one cluster at 250,000 records/s, on which the variants took turns in steps of 6 to 12 s. Cells are medians of the stock producers' p50 and p99 in ms, and of all nodes' cores.
Single steps of one variant differed threefold, so only what repeats across columns counts.

| Variant | 3 rounds, noisy hosts | 7 rounds, noisy | 8 rounds, quieter | 3 rounds, topics scattered over all cells |
|---|---|---|---|---|
| Before | 55, 216, 12.1 | 50, 224, 12.3 | 36, 99, 11.5 | 51, 138, 13.1 |
| A late frame is synced at once | 62, 205, 12.7 | 51, 186, 12.2 | | |
| A tick of 32 ms alone | 71, 295, 9.5 | | | |
| Both, and a sync waits 2 ms for other peers instead of 8 | 54, 173, 10.5 | 47, 143, 9.8 | 42, 92, 9.9 | |
| Late frames, and a tick of 20 times the loop's own lateness (145fad10, replaced in f60956ac) | 78, 221, 11.8 | 44, 158, 12.0 | | |
| Late frames, and a tick that doubles while acknowledgements take three quarters of it (f60956ac) | | | 41, 113, 11.7 | 48, 107, 11.7 |
| That, with a throttle time of 50 ms | | | | 77, 200, 11.6 |
| A tick of 128 ms | | | | 150, 338, 6.7 |

The loop's lateness stretches only the late machine, whose peers go on sending. The acknowledgements reach all of them. But three quarters of 16 ms is just what these machines need
when they are quiet, so the interval kept changing and saved nothing. The rule that was kept doubles it at 8 ms, which makes it the fourth row here, and again at 32 ms. A fixed 32 ms would
cost hardware with prompt acknowledgements 8 ms on average for nothing. The last row is the floor: half of the CPU time is per tick or per request, and half per record.

## What it costs on one machine

The interval of 32 ms between a connection's Fetch responses raised `quarter`'s end-to-end p99 from 28 to 46 ms, whether or not the broker was short of CPU. It is now two ticks, which is 16 ms there.
