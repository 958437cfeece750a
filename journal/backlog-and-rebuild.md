# Backlog reads, rebuilds and the cost of checkpoints

`quorumlog bench --backlog-mib` measured live writes beside cold reads for the first time. With 1,500 partitions, the backlog came
at 86 MB/s, and produce p99 rose from 23 ms to 63 ms during the read and to 266 ms during a rebuild. Unless a count is given,
a figure here is one run. They come from 8-vCPU VMs, which differed twofold in speed, and from 16 cores of a shared machine, so only
figures in one row compare.

## Reads

| Change | Reason | Result |
|---|---|---|
| Segments are read past the page cache, with a small index cache and read-ahead within one partition. A cold Fetch response holds at most 960 KiB | The kernel read 8 MiB ahead for a 56-byte index entry, and buffered reads gave 373 MB/s where direct ones gave 3,400. Responses of 8 MiB were copied on the event loop | Not timed apart, nor against the parent commit. `docs/performance.md` compares them with `baseline` |
| A connection has one cold Fetch at a time | 100 connections per broker that each sent 50 requests and read nothing queued 5 GB of reads | Peak RSS while they were connected 1,597 to 696 MiB, produce p99 2.3 to 1.5 s. [Slow peers](slow-peers.md) continues this |
| Reads reuse their memory through `PagePool` (b0e3adb) | A read at 500 MB/s caused five young collections a second on each broker, of up to 20 ms | Dense, p99 during the read in three alternating runs: 45, 47, 50 to 30, 34, 33 ms, at the same rate |

**Wrong guess: that reads delay the WAL's syncs.** During a dense read the device's write time rose only from 0.2 to 0.4 ms, and each event loop
was about a third busy. But the loops waited ten times as long for a core, as did the load generator's threads: its two readers and the compilers
took two of the eight vCPUs. With 1,500 partitions the machine is 70% busy before the read begins.

## Rebuilds

| Change | Reason | Produce p99 during the rebuild (ms) |
|---|---|---|
| Catch-up chunks of 256 KiB in a window of 512 KiB, instead of 1 and 2 MiB | Live batches share the follower's syncs and both event loops | Dense: 48 to 21, at 247 instead of 361 MB/s. Half these sizes gave 20, and on sparse traffic 36 against 44 at a fifth less speed |
| No leadership returns to a broker that is still outside an ISR | Leaderships moved in about 80 batches to a busy broker | Three alternating runs: 336-467 to 322-438, and the maximum 631-922 to 391-537. One pair elsewhere: 109 to 203 |
| Catch-up pauses at 10 checkpoints' worth of WAL | All appends stop at 16, which a rebuild could reach | 203 to 64, and the maximum 261 to 90 |

**Wrong guess: that the returning leaderships caused the stalls of 200 ms.** They remained when no leadership moved. The timeline
showed no acknowledgement on any partition, which pointed to the store's backpressure.

**Wrong guess: that the rest was uncompiled code, and that the window should count batches.** The worst seconds were the rebuild's last. The window
doubled whenever one partition was sent at less than twice its growth, which is true of any busy partition that takes turns with 750 others.
`CatchUpWindow` (736e3e9) compares the sums over all partitions instead. In three alternating runs, p99 during the rebuild fell from 114, 102
and 117 to 72, 59 and 64 ms, and its rate from 85-98 to 77-80 MB/s. That build also had the two commits before it, which concern many producers and many readers.
A rebuild of more than five minutes also gets leaderships back, which no run here covers.

### A pace that follows live latency: written, not measured

The window is fixed at 512 KiB per peer and moves at 50 MiB/s, whatever the hardware allows. A draft multiplies both by a factor from 1 to 32. Every 50 ms the factor grows by a tenth, or shrinks by 30%
if the slowest live acknowledgement exceeded 1.5 times its average without a backlog. It also copies the partitions with the fewest in-sync replicas first. It passed the simulated tests of
catch-up and moves, but was never timed, and a larger window also affects the return of a broker. [Its successor](rebuild.md) is in use.

## Checkpoints and syncs

| Change | Result |
|---|---|
| Frames of large batches are replayed from their headers in memory, so the WAL is read once | Checkpoint workers of three brokers at 100 MB/s: 0.32 and 0.31 to 0.24 and 0.24 cores, in two alternating runs |
| A large checkpoint writes one window while it fills the other | With 1,000 MB/s offered for 9 s, the store fell behind by 0.5-0.9 s instead of 1.9-3.9 s, in three alternating runs |
| The checkpoint file is encoded once for both copies, and a large one waits for 16 times its size of WAL | With 5,000 producers: 0.29 to 0.18 cores, not alternated |
| Not kept: syncing a segment every 1 MiB instead of 8; WAL files of 64 MiB | p99 18.9 and 21.4; 19.1 and 20.0; against 18.6 and 18.7 ms |
| Not kept: `O_DIRECT` or `O_DSYNC` for the WAL | In C, a synced write of 16 KiB cost 150-201 µs of CPU direct and 194-246 µs buffered, within the spread between repetitions |

Nothing here lowered the cost of sparse traffic. Half of the sync worker's time is the system call itself, so the number of syncs decides.

## Traffic shapes

**Wrong guess: that three shapes overloaded the brokers.** Dense traffic, small records and lz4 first showed latencies of seconds.
The load generator's heap grew over 6 GB, and these VMs are slow to provide new memory. With a pre-touched heap of 3 GiB, all three had a p99 below 22 ms.

**5,000 producers are the worst shape.** Nearly every record creates a producer history, and garbage collections grow with their
number. Commit 09d031e keeps a partition's histories in one array. In three alternating runs of 14 s it gained nothing (p99 53-74 against
34-59 ms), so 0315cfa removed it. In runs of 20 s, on a slower VM and with later collector options, it won all three (62-80 against
94-172 ms). Commit ff47827 restored it. What remained was a series of collections at each checkpoint, when the
worker replays 12 s of WAL into its own copy of the histories.

| Code | p99 on an 8-vCPU VM, ms | On 20 cores of a shared machine, alternating |
|---|---|---|
| Histories as objects | 291 | 47, 41, 30 |
| One array per partition (ff47827) | 93; then 145, 194, 162 | 20, 40, 57 |
| The checkpoint is encoded off-heap, from a view (647101a) | 258 | 25, 37, 37 |
| The array grows by chunks instead of copies (caed834) | 93, 109, 48, alternating with the three above | not run |

So the first two changes show no gain of their own on the larger machine. The last two together also lowered RSS from 508-537 to 424-434 MiB.
The worker's second copy of the state is what is left to remove.

**TLS. Wrong guess: that it tripled p99.** That measurement used the load generator's default heap. With the same options one run of
`bin/bench-tls clients` reproduced the 301 ms. With a pre-touched heap it gave 26 ms, against 21 without TLS.

## Client calls

**ListOffsets for 200,000 partitions was the worst call.** Wrong guess: that starting 16,700 confirmations in one task stalled the broker. Slices of 512
raised the other clients' longest wait from 0.7 s to 1.5 and 2.1 s, and were removed again. A profile then showed that
`LeadershipConfirmations` visited every waiting request on each acknowledgement, and slices cause more acknowledgements.

| Change | Longest wait of another client, ms: on the 8-vCPU VM; in two alternating pairs on 20 cores |
|---|---|
| ListOffsets before | 1,055; 155, 264 |
| A queue per peer, one barrier for all requests, and slices (dbcabca) | 381, profiled |
| At most 1,024 partitions of a request in progress (92b6e5f) | 265; 63, 82 |
| DescribeLogDirs before | 178; 123, 130 |
| Sizes are read in slices, and the rest runs on a worker (dbcabca) | 17; 8, 9. On 20 cores the call itself takes 82 ms instead of 49-67 |

Two slow calls were the Java client's own:

- `Admin.listOffsets` puts its partitions in `Set.copyOf` and `Map.copyOf`, which probe linearly. 40,000 partitions of the topics `bench-0`,
  `bench-1` and so on have 3,530 distinct hash codes and took 5.4 s. With random topic names they took 0.5 s, and 200,000 took 1.6 to 4.2 s.
- `describeConsumerGroups` tries ConsumerGroupDescribe first, and backs off before it sends DescribeGroups: 103 ms, against 1.6 ms for `describeClassicGroups`.
