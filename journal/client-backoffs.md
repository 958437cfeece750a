# What a Java producer waits for in a failover

**Problem.** On `standard`, partitions were writable about 120 ms after a first kill, and producers stalled for 600 to 1,200. On separate machines, a graceful stop and a return stalled
them for just over 100. A scratch build of kafka-clients 4.4 recorded each iteration of the sender, and each disconnection, refusal, retry and refresh. Times are in milliseconds.

## Where the stall of `standard` goes

32 AMD EPYC vCPUs held the nodes and all clients. The traces showed no stale Metadata response, and mostly one or two rounds of retries.

| Step of a sender, five producers of one kill | Iterations | Ends at |
|---|---|---|
| It requeues the batches and sends Metadata | 1 to 3 | 45 to 127 |
| It reads the 250 kB response through its 32 kB socket buffer | 6 to 7 | 330 to 515 |
| It rebuilds its metadata, and sends the first retries | 1 | 400 to 572 |
| It sends the last retry | 2 to 5 | 451 to 630 |

An iteration takes 2 to 4 before the kill, and 20 to 200 after it. The first requeued batch deoptimizes `RecordAccumulator.partitionReady`, whose next optimized version is requested after 20 to 160. Eight senders meanwhile run
profiling code with shared counters over 6,000 partitions each. `drainBatchesForOneNode` follows at the first retry.

| Diagnostic run, one each | Rerouted | Stall |
|---|---|---|
| Unchanged, twice | 611, 496 | 827, 616 |
| No consumers | 338 | 514 |
| No uncommon traps in the clients' JVM | 266 | 344 |

So even clients that never deoptimize miss the target of 250 here. The ten iterations are the client's own minimum for that many partitions. The prototypes that reached 142 had two warm producers with 1,500 partitions, a fifteenth
of the rate and no consumers.

| Idea | Result |
|---|---|
| Hold every Fetch for 250 after a fencing, as `FailoverDelay` once did | Stalls of 647, 426, 567 and 971, against 900, 649, 826, 530, 698 and, with heavy steal, 1,095 to 2,334. Not taken: the ranges overlap, it helps only where consumers share the brokers' cores, and it delays them everywhere. It was a switch in a temporary build |
| A smaller `TCP_MAXSEG`, to fill the receive window better | A socket test needed 6 or 7 reads at every size |
| A smaller Metadata response | Only the replica lists could go, which gives [wrong answers](first-failover.md#where-a-first-kills-time-goes-on-one-machine) |

## Two backoffs that are gone

**The bootstrap connection.** A Java client keeps its first connection for nine minutes without using it. If that broker crashes, two connections close. The first makes a refresh due, and the second counts as its failure, so the client
waits 80 to 120 before it asks. Two of six traced kills on 12 brokers showed this among the three to five producers that were examined. On four brokers, a refused reconnection once doubled it, and Metadata left at 281.

A broker now closes that connection after 5 idle seconds. It recognizes it by correlation id 0, because the client numbers the requests of all its connections with one counter. So it happens once per client, and costs one refresh. The gain in the stall was not isolated.

**The sequence gap.** The hint that [ends its backoff](first-failover.md#the-gap-in-a-graceful-move) was withheld from producers with over 1,000 partitions on a connection, like all hints. But a rebuild of 6,000 partitions took 2 to 10 in the traces, and no refresh
can end that backoff. All Java producers now get it. Two runs without it stalled for 151 and 103 at the return, and two with it for 130 and 199, so no gain is shown on one machine.

## What remains at a return

A failback has about eight steps. In each, a producer is refused, refreshes in 20 to 35, and retries in one to three round trips. On `standard` the worst of a return's 60 episodes was 120 to 230.

**Not explained: returns of 1,760 to 1,970,** in 5 of 19 runs of `standard` without heavy steal, with and without the bootstrap change. In the two traced ones, one producer had a Metadata request outstanding for that long, and its Produce responses waited behind it.
The wrong guess was a TCP window below the segment size. In a run with a refresh of 1,560, the broker's socket had a zero window and 209 kB unsent, and the sender made only six iterations, so the client was not reading. The guess was right after all: see [failover-waits.md](failover-waits.md).

## A takeover on saturated CPUs

Simulated: five voters whose threads each wait up to 60 for a core, 40 seeds. The first commit follows a crash after 593 (733 at worst), and a power loss after 1,061 (1,145). Of those, detection takes about 480, the election 170, and the two commits 400.
No epoch is wasted. Counting up to six late ticks instead of two toward the election timeout gave 1,001 (1,128), and would lower the tolerance of pauses, so it was not taken.

A broker's first pause of a second cannot be tolerated either while `FencingTimeCheck` requires that the same pause is fenced within 650.

## librdkafka forgets its new leaders

With librdkafka 2.14.1, a crash stalls about half of the producers for one second. Its debug log shows a correct Metadata response, which names the new leaders and omits the fenced broker. The client then
ends that broker's thread, which resets the leader of each partition that has not left it yet. Nothing asks again until the next scan of the topics.

Commit 6ffe2a70 keeps the fenced broker in that client's broker list for 250. With eight producers and three alternating kills on a busy machine, the worst stall fell from 1,011, 1,006 and 1,108 to 285, 331 and 277.
It is not in the product: it adds a timer for a defect of one client, and delays the omission that frees the clients of a silent broker unless a second mechanism cancels it. Kafka omits a fenced broker too, but that was not run.
