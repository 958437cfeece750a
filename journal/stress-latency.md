# The last 100 ms of the stress mode

At ed4417fe no load of `quorumlog bench stress` stopped a broker, but seven delayed the unrelated producer by over 100 ms, the worst by 502 ms. Three loads had
never been run at 200,000 partitions. [The earlier entry](long-tasks.md) had made single tasks short, so the longest-task metric explained few of these.

All runs had 12 brokers, 3 controllers, 200,000 partitions and 8,000 groups on one machine, with 2 GiB per node unless stated. The **large machine** is a virtual one with
32 cores. The **small machine** has 8, which the 16 JVMs saturate in many loads, so it shows causes and not latencies. Each figure is from one run. Several changes went
into each run, so few gains were measured alone.

## Method

A temporary patch logged every iteration of an event loop above 15 ms of CPU time, with the time and count of each kind of task, and every record above 70 ms.
A script then listed the iterations and collector pauses during each slow record. That found most causes in one run.

## Iterations of many short tasks

Only the input of clients had a limit per iteration. Figures are from the small machine.

| Load | What an iteration did | Change |
|---|---|---|
| `slow-consumers` | 10 to 27 flushes in 40 to 90 ms, for three seconds. The kernel accepted megabytes for each consumer | Writes above 32 KiB get 4 ms per iteration. `TCP_NOTSENT_LOWAT` limits a client's unsent bytes in the kernel to 256 KiB, so the rest stays within the memory budget |
| | One Fetch response of 8 MiB took up to 190 ms, 57 of them CPU time | `fetch.max.bytes` is 2,000,000 |
| `new-connections` | 2,368 sockets registered, then 1,400 read, in 70 to 90 ms each | 16 sockets are accepted per iteration. Postponing a short input no longer changes the socket's registration |
| `classic-rebalance` | One cheap request made a connection "short", so the producer shared its queue with 1,500 new members | A connection needs about a dozen |

On the large machine `new-connections` fell from 153 to 24 ms. `slow-consumers` fell from 502 to 140 ms, and what remained were collector pauses.

## Long tasks

| Task | Cause | Change |
|---|---|---|
| Receiving the largest OffsetDelete, 85 ms | The first guess was its record of 200,000 partition ids. Storing a set instead left 103 ms of latency. The check for colliding keys counted only lengths toward its limit, and so walked all 320,000 partitions on the loop | It counts every field: 22 to 58 ms of latency |
| The first assignment of 200,000 partitions, 77 ms | About ten passes over single partitions | Sets skip equal or absent topics, and a worker reads and encodes large lists. Latency fell from 140 to 39 ms |
| A subscription of 494,000 names, 136 ms | Passes over every name, and every record of the member repeats them | At most 25,000 names |
| A follower's part in a rebalance of 1,500 members, 33 to 58 ms | The first guess was decoding the 3 MB record, but on a worker 33 to 44 ms remained. Each leaving member's record copied the member list | Removal takes constant time. Such iterations are now under 20 ms |
| The first LeaveGroup of that rebalance, up to 27 ms | It refused all parked SyncGroup requests | In slices |
| The first ConsumerGroupHeartbeat, 34 ms on each broker | Cold code | The training run sends some |
| The largest DeleteTopics, up to 47 ms | It built 332,000 entries | On a worker. Admin slices have 2,000 partitions or 200 topics, not 5,000 or 500 |

The retention and compaction sweeps now share `ReplicaTraversal`, which continues from the last id instead of copying all of them.

## Collector pauses

A write waits for three brokers, so it can meet three pauses. They are longest during a checkpoint, whose copies of 50,000 logs survived. The checkpoint now converts each
log as it encodes it. With two collector threads the median, p99 and longest pause were 11, 43 and 77 ms, and with four 8, 26 and 39 ms. Hosts with 16 cores or more get four. The gain
is uncertain: later runs with four had a longest pause of 40 to 79 ms. A smaller young generation was not tried, because it would affect every workload.

## A day of producer restarts

20,000 producers each wrote to 1,500 partitions. In all six complete runs, 40 of them then repeated their request and got the original offsets, every partition had
20,000 records, and no request got an error. But the growth of their state kept reaching the limit at which all appends wait for a checkpoint, on the leader or a follower.

Now only a producer's first batch in a partition waits, from 40% of that limit, which leaves room for a slower follower. Suspending the connection instead was not built,
because each new producer has a new one. A checkpoint of 50,000 logs has a fixed cost, half of it encoding, and admits one share of growth, so the lower limit
first made the load too slow to finish in 25 minutes. The growth then got more memory.

| Small machine | Duration | Worst latency |
|---|---|---|
| All appends wait | 1,072 s | 1,370 ms |
| First batches wait, with more memory and smaller checkpoint copies | 804 s | 351 ms |

Alone on the large machine, shortly before d2bcc586, the worst latency was 106 ms, at the broker that received the load. No single iteration or pause explains it, but [several together do](#what-delays-a-record-during-producer-restarts).
The load is about 160 times a day's rate, and writes more than 3 bytes per stored byte: about 9 MB of checkpoint copies for 1.5 to 3 MB of records.

## Compaction behind other jobs

220,000 updates per second to 2 million keys left 446 MB on the large machine. On the small one, after the producer restarts and the deletion of 1.3 GB, they left 2,268 MB: almost
nothing was compacted. By the code, the cleaner's jobs took turns by steps, and a step that merges producer files or rewrites small blocks takes many times as long as one of
compaction. A compaction that follows new records now takes 16 steps per turn, and a small block counts as a page. The same sequence then left 963 MB.
In `CompactionScaleTest` (simulated) the log peaked at 11.9 MB before, and stays below 8 MB.

## Results at d2bcc586

The unrelated producer's worst latency in ms, on the large machine. Its host was busy: the cores waited for 230 s in each run, against 3 s in the first run of this entry.
No node exited, was fenced or had a full collection.

| Load | Default, 4 GiB of heap | 2 GiB per node |
|---|---|---|
| `idle` | 82 | 91 |
| `slow-consumers` | 76 | 90 |
| `metadata-requests` | 46 | 41 |
| `new-connections` | 30 | 48 |
| `group-joins` | 98 | 54 |
| `pattern-groups` | 93 | 30 |
| `classic-rebalance` | 49 | 97 |
| `live-groups` | 45 | 81 |
| `group-on-all-topics` | 33 | 45 |
| `lag-monitors` | 55 | **120** |
| `topic-churn` | 46 | 48 |
| `one-large-topic` | 56 | 97 |
| `largest-CreateTopics` | 50 | **126** |
| The other 38 largest requests | 14 to 69 | 16 to 77 |
| `producer-restarts` | **152** | **131** |
| `large-compacted-partition` | 49 | 36 |
| `compacted-updates` | not run | 41, with 538 MB left |
| `sparse-replay` | not run | **153** |

The last four rows are from separate clusters, both of which ran at once. The run's time limit ended the first before its last two loads.
`producer-restarts` missed 100 ms in every complete run. The other three misses at 2 GiB were [repeated later](#repeats-at-7d6f2faa). In earlier runs on a quieter host, `lag-monitors` took 58 to 60 ms at that size,
`largest-CreateTopics` 43 to 77, and `sparse-replay` 55. At the default size `largest-CreateTopics` once took 112.

Below those sizes, on the small machine and without `producer-restarts`, no node exited, was fenced or had a full collection either:

| Memory per node | Cluster | Loads that failed |
|---|---|---|
| 0.5 GiB | 6,000 partitions, as docs/sizing.md allows | `compacted-updates` left 1,665 MB. Seven slow consumers were disconnected |
| 1 GiB | 200,000 partitions, for which it asks for 2 GiB | `compacted-updates` left 1,854 MB. In `live-groups` and `group-on-all-topics`, members reached their session timeout, probably while they waited for group memory |

A pass of compaction cannot map 2 million keys in a tenth of those heaps, which is the likely cause.

## What delays a record during producer restarts

The temporary patch also logged WAL syncs above 20 ms, the periods in which a store refused all appends, and late sends of the unrelated producer. These runs had 3 brokers and
50,000 partitions, which gives each broker its usual 50,000 replicas and leaves the small machine about 44% idle. Nodes had 2 GiB and two collector threads.
A time limit ended each run before its 20,000th producer, so none checked the offsets.

**The longest pauses scanned cards.** The load starts a checkpoint about every 0.75 s, and adopting one stored five references in each of the 50,000 logs. G1 marks a card for such a store even
if the value is unchanged. Six long pauses that were examined had scanned 42,000 to 56,000 cards, which took most of their time. The first guess had been the checkpoint's surviving copies, but
those pauses copied only 1 to 5 MB. An idle log now stores no reference, and finds its segments by checkpoint number (`CheckpointSegments`).
On four contended cores, the p90 and p99 of the cards per pause fell from 37,000 and 71,000 to 7,500 and 15,000.

| Build | Duration of the load | Worst latency in the first 15 s | Afterwards | Later seconds above 75 ms | Above 100 ms | Later pauses, p99 and longest |
|---|---|---|---|---|---|---|
| Before | 122 s | 133 ms | 118 ms | 67 of 107 | 9 | 28, 52 ms |
| 7d6f2faa | 472 s | 158 ms | 123 ms | 64 of 457 | 1 | 19, 30 ms or less |
| 7d6f2faa | 58 s | 169 ms | 100 ms | 8 of 43 | 0 | 20, 36 ms |
| 7d6f2faa, `-Xms512m -XX:+AlwaysPreTouch` | 66 s | 129 ms | 134 ms | 31 of 51 | 3 | 20, 28 ms |

So the change shortens the pauses, but **the load still misses 100 ms, and its worst latency did not improve**. The fourth run shows how much the latencies vary with equal pauses. A preallocated heap was not adopted.

What remains is a sum. A request of 1,500 batches is one task on the leader, and each follower appends it too. In the load's first seconds such iterations take 13 to 24 ms of CPU time, probably because the code is not yet compiled, and up to three times as
long on the clock. Each broker also collects about six times per second. The slowest records met two or three such iterations and two or three pauses of 12 to 42 ms, on different brokers.

| Suspect | Finding in these four runs |
|---|---|
| All appends wait for a checkpoint | Never. On the four contended cores a follower did once, for 476 ms |
| WAL syncs behind the checkpoint's writes | 10 syncs above 20 ms in 472 s, the longest 31 ms. In the other runs at most 60 ms |
| The load generator | No send was over 20 ms late during the load |

Not built: slicing a Produce request by its partition count, and sending such requests in the training run.

## Repeats at 7d6f2faa

These ran on a second small machine, with the temporary patch and 1 to 3% of CPU steal. It cannot confirm a limit of 100 ms, because `idle`, which directly follows the creation of the topics, often exceeded it.
It does not clear the three doubtful loads either. The figures are the worst latency in ms.

| Cluster | Memory | `idle` | `lag-monitors` | `sparse-replay` | `largest-CreateTopics` | `compacted-updates` |
|---|---|---|---|---|---|---|
| 12 brokers, 200,000 partitions | 2 GiB | 244 | 356 | 204 | 533 | |
| | Default | 84 | | 135 | | 178, **failed** with 1,198 MB left |
| 3 brokers, 50,000 partitions | 2 GiB | 141 | 75 | 208 | 227 | |
| | 2 GiB | 175 | 92 | 155 | 211 | |
| | 2 GiB | 96 | 118 | 162 | 214 | |
| | Default | 82 | | 93 | | 80, with 989 MB left |
| Both clusters at once, by mistake: 12 brokers | 2 GiB | 148 | 601 | 464 | 689 | |
| The same: 3 brokers | 2 GiB | 531 | 173 | 414 | 644 | |

No node exited, was fenced or had a full collection. One more run did not start, because a controller's port was in use.

| Load | What the slowest records met |
|---|---|
| `sparse-replay` | Consecutive WAL syncs of 20 to 90 ms, often mostly spent on growing the file with zeros, and pauses |
| `largest-CreateTopics` | Consecutive pauses while the replicas open. With three brokers, each opens four times its usual share |
| `lag-monitors` | With 12 brokers, pauses of over 100 ms on several brokers at once, while the cores were saturated |

`compacted-updates` fails above 1,000 MB. The cause was not isolated. Compaction shares its worker with the checkpoints, which took 0.66 s about every 2 s, and at d2bcc586 the load passed with 538 MB on the large machine at 2 GiB.
No run compared the two builds on this load.

## Regression tests

Each test was run with its fix switched off, and failed.

| Fault | Switched off | Test |
|---|---|---|
| Producer state exhausts the heap | Spilling | `ProducerSpillTest` |
| New producers stop all appends | Their earlier limit | `ProduceTest` |
| Slow consumers exhaust direct memory | The budget's use of the JVM's limits | `SlowConsumerTest` |
| An assignment per join; patterns matched at each offset | The worker; the version of the topics | `AssignmentCostTest` |
| A copy of Metadata per client | Shared frames | `MovableChannelTest` |
| Compaction needs a second copy, or falls behind | Partial results; the exemption from the rate | `CompactionScaleTest` |
| Merges write too much; sparse replays read too much | The limit of 2.6; writing small partitions together | `SegmentCleanerTest`, `SparseReplayTest` |
| Unbounded accepts, kernel buffers and key checks | Each limit | `ClientInputTest`, `KeyCollisionGuardTest` |

`DeploymentTest` [failed at 0d59a36](deployment.md), and was not run again with its fixes switched off. Its check of the DNS cache measures time.
The time limit on large writes has no test, nor has the number of marked cards. `CompactionTest` reads two logs while only one has adopted a checkpoint, and fails if either gets the other's segments.
