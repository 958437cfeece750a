# Long tasks on the event loop

An independent check of 0d59a36 got healthy brokers fenced with ordinary consumers. 400 members with `group.protocol=consumer` that joined within 2 s stalled an
unrelated producer for 6 to 10 s, and 600 stable groups with patterns for 6.9 s. This entry covers those two, the search for others of their kind, and
`quorumlog bench stress`, which found most of them.

## Assignments

Every join computed the whole assignment on the loop, wrote every member whose target changed, and raised the epoch, which made every other member write a
record too. Each record then rebuilt the stored member list. In `AssignmentCostTest` (simulated) the 400 joins took 400 epochs, and the test 11.6 s.

A join now only adds the member, in the current epoch. A group of up to 500 members, names and partitions is still assigned in that request. A larger one waits until
its members have not changed for the initial rebalance delay, at most for one heartbeat interval, and is computed on a worker. The same test takes 2 epochs.
Kafka's way, one computation at once and then one a second, was not built: the first member would get all 16,000 partitions and have to give them up again.
Nothing about a pending computation is stored, because a new coordinator computes each group once anyway, and the assignors leave a right assignment unchanged.
Partition sets became sorted primitive arrays, since one member can hold 200,000 partitions.

## Patterns

A group matched its pattern against all topics whenever the metadata offset had changed, which a leader change does. The test counted 180 resolutions for 60 groups and three
leader changes; now it counts none. Only a change of topics or ACLs starts a resolution, and `PatternMatches` matches each name once per expression. It runs on the worker even
for one new topic, because RE2 is linear but an expression may expand to 100,000 instructions.

## Memory

Offsets are sorted columns that a checkpoint or a response shares until the next commit, so both are encoded on a worker without a copy on the loop. Each replica estimates its groups'
heap as it applies records. At the limit, growth is refused with COORDINATOR_LOAD_IN_PROGRESS, which clients retry. The sizes are derived from object layouts, and were not calibrated
against a heap dump. A large request is charged 160 bytes per field, and the limit on fields follows the heap. That was first applied to heartbeats too, and locked out a member with
200,000 partitions at 1 GiB.

## What the stress mode found

12 brokers and 3 controllers with 200,000 partitions and 8,000 groups, without an AOT cache, on a shared 32-core virtual machine whose load average was 40 to 85. Each figure is from one run,
and CPU times include cold code. The `idle` row alone showed a worst latency of 34 to 209 ms, so these runs cannot show whether the goal of 100 ms is met.

| Longest task, in ms of CPU time | Before | After | Change |
|---|---|---|---|
| The periodic load report, on an idle broker | 216 | not logged | Sizes are read in slices, and the report is built on a worker |
| ConsumerGroupHeartbeat with 494,000 topic names | 1,799 | 135 | Sorted and checked on a worker |
| Metadata with 249,000 names | 548 | not logged | Selected and encoded on a worker |
| JoinGroup with 249,000 protocols | 444 | 32 | At most 100 are accepted |
| AlterConfigs with 125,000 resources | 139 | 17 | Converted on a worker |
| OffsetDelete with 479,000 partitions | 131 | 92 | Prepared on a worker; applying its record remains |
| A classic rebalance of 1,500 members | 115 | 54 | Responses in slices, and sizes updated incrementally |

A task is logged from 50 ms of elapsed time. Reading the code had already moved these off the loop, so they have no figure of their own: decoding of requests with over 16,000 fields or
colliding keys, requests for many groups or partitions, and restoring groups after a failover.

Short tasks were not enough. With no task above 9 ms of CPU time, the producer once waited 2,388 ms beside 200 slow consumers. Input that exceeds an iteration's share waited in one
queue, so each of its requests followed all of theirs. Connections whose requests have been short now have a queue of their own (`PostponedDeliveries`):

| Worst latency in ms | One queue | Two queues |
|---|---|---|
| `slow-consumers` | 2,388 | 952, while leaderships returned after the previous load; 312 in a later run |
| `new-connections` | 351 | 101; 495 |
| `pattern-groups` | 669 | 212; 246 |
| `idle` | 209 | 156; 175 |

The second figures are from a run with 1 GiB per node. The cause of the 2,388 ms is inferred from the code, and the machine's noise leaves the gain uncertain.

## Results

| Build and memory per node | Loads | Outcome |
|---|---|---|
| 0d59a36 | `group-joins`, `pattern-groups` | 8 fencings, and neither load completed. The producer waited 11,197 and 6,119 ms |
| Default (4 GiB of heap) | All, in two runs | No exit or fencing. The same two loads: 178 and 669 ms, then 460 and 212 ms; the group converged in 2.5 and 3.1 s |
| 0.5 GiB, with 6,000 partitions and 240 groups | All | No exit or fencing. `producer-restarts` took 316 s instead of 86 |
| 2 GiB | All but `producer-restarts` and the three storage loads | No exit or fencing |
| 1 GiB | The same | One fencing, while 24,650 topics were deleted |

The 0.5 GiB cluster has the 1,500 replicas per broker for which docs/sizing.md recommends that size. The others have 50,000, which took about 100 MB of the heap. The memory budget did
not count replicas, so at 1 GiB its pools overcommitted the 256 MB heap. A repeat with a collector log reached 223 MB but no fencing, so a full collection is the likely cause and not a confirmed one.

## Replicas in the budget, wide requests and expensive patterns

Each of these changes has a simulated test that counts work or bytes, and that fails with the change switched off.

- **Replicas.** The budget now subtracts 2,000 bytes per replica, up to half of the heap. With 50,000 replicas in 256 MiB, the heap that the pools divide falls from 208 to 113 MiB.
  Connections, Metadata caches, groups and fetch sessions read their limit on each use. The largest legal request keeps its size, and is read alone if it exceeds the reservations' new limit.
- **Fetch** (70,000 partitions took 107 to 178 ms). A worker builds the session of a full request with over 3,000 partitions, and a pass over that many runs in slices. Records are valid only in the task
  that read them, so the slices only note which partitions have some, and the last task reads those and encodes the response. A pass during which a lookup completed is repeated, because its errors are provisional.
- **Produce** (109,000 partitions took 130 ms). The batches were already appended in slices. Now the refusals, hints and encoding of the response are sliced too.
- **Patterns.** An expression is matched in steps of bounded cost, and each step joins the end of the worker's queue. A second worker for patterns was not built: one slow expression would still delay all other patterns.

One run after these changes had 3 brokers with 1 GiB and 50,000 replicas each, at a load average of about 70. No node exited or was fenced. Its requests were smaller than those above, so the times do not
compare: a Fetch of 20,930 partitions logged no task, and a Produce of 48,287 one with 57 ms of CPU time. While 16,433 topics were deleted, one broker still had a full collection of 377 ms, from 255 to
164 MiB. Its heap filled during a concurrent marking cycle of 1 s. That supports the suspected cause of the fencing, and shows that smaller pools alone do not prevent the collection.

## What remains

This was the state at ed4417fe. [A later entry](stress-latency.md) removes several of these, and has the current results.

- A broker with 50,000 replicas and 1 GiB can have a full collection during a mass deletion, so docs/sizing.md still asks for 2 GiB.
- These are still one task each: reading and encoding a wide Fetch response, applying a wide incremental Fetch, the first assignment of 200,000 partitions to one member (61 to 164 ms), a subscription of 146,000 names (146 ms),
  and the controller's planning of a failback batch (55 to 63 ms).
- `producer-restarts` saturates one broker. In one run its peers then left ISRs and it was declared slow, and the producer waited 2,026 ms.
- The limits of producer state, storage indexes and deferred batches, 23% of the pooled heap, are derived at start-up and do not follow the replicas.
- The retention and compaction sweeps copy the set of partition ids in one task, and all replicas of a metadata entry's deleted topics are closed in one. Neither was measured.
- The balancer's own loop has tasks of 70 to 300 ms at this size. It serves no client.

## Changing the protocol of a live group

A consumer group can now contain classic members, as in KIP-848. Each is taken through a rebalance of its own, as a follower. A classic group is converted only while it is stable, because during a rebalance the
coordinator does not know what cooperative members hold. It is converted back only once all remaining members have reached the group's epoch, so none loses its generation.
The first version refused any assignment with user data, and librdkafka's cooperative members then never converted in `GroupProtocolTest`. User data is now ignored for the four standard
assignors, which fixed it.

## The loads of the stress mode

| Load | What it does |
|---|---|
| `idle` | Nothing: the machine's own noise |
| `producer-restarts` | 20,000 idempotent producers each write to 1,500 partitions of one broker, and some repeat their request |
| `slow-consumers` | 200 consumers fetch 12 MB each and read 200 kB/s |
| `metadata-requests`, `new-connections` | 1,500 clients ask one broker for all topics at once; 5,000 connect and ask for one |
| `group-joins` | 400 members with `group.protocol=consumer` join within 2 s, on 16,000 partitions |
| `pattern-groups` | 600 groups on one broker subscribe by pattern while topics are created |
| `classic-rebalance`, `live-groups` | 1,500 members join one classic group; all groups get a member that commits |
| `group-on-all-topics` | One member gets and commits every partition, and a second takes half |
| `lag-monitors` | Three monitors read all groups, offsets, log sizes and metrics |
| `topic-churn`, `one-large-topic` | 400 topics, or one with 20,000 partitions, are created and deleted |
| `large-compacted-partition`, `compacted-updates` | 1.3 GB, or 220,000 updates per second to 2 million keys, go to one compacted partition |
| `sparse-replay` | 6 MB in 1,500 partitions are read back from among 600 MB |
| `largest-`*API* | One request with the most entries that the broker accepts, for each API that has an array |
