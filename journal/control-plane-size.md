# The control plane at 1,000 brokers and 2 million partitions

## Problem

The loss of one of three racks changes every partition. After [its memory fault](bugs/rack-loss-halts-controllers.md) was fixed, fencing that rack still took 10 s, and a takeover
during the outage took five times as long as one before it.

All runs had five controllers and three real brokers with 4 GiB each, and 1,002 **simulated** brokers in three racks, which send heartbeats and fetch metadata but apply nothing and propose no ISR.
They ran on one 32-core machine, three times each, alternately. The rack's time runs from its kill until a real broker lists none of its 334 brokers.

## What grew with the partition count

| Cause | Change |
|---|---|
| `PartitionTracker` had one hash entry for each partition with an ELR, and one for each with a lagging replica. No memory limit charged them | It lists only the partitions below their min ISR, which is all that its users wanted. It derives the lagging counts from the previous state |
| `DisconnectedLeaderMoves` copied and scanned that set at each checkpoint, which showed as pauses of about 1 s between batches. `CommitBoundRecorder` scanned it at a takeover | The same change |
| Planning and logging looked up the topic for each partition | One lookup per topic |
| The first topic creation after a takeover counted all replicas | Standbys keep those counters, and a takeover copies them |

| Median (worst) | Before | After |
|---|---|---|
| Rack fenced | 10.2 s (13.0) | 3.4 s (3.9) |
| A standby's live heap afterwards | 372 MB (382) | 161 MB (171) |
| Controller crash to the next change, all racks up | 98 ms (98) | 77 ms (86) |
| The same with a rack down | 479 ms (482) | 104 ms (106) |
| The first topic creation after those takeovers | 427 ms (511), 972 ms (1,000) | 151 ms (154), 150 ms (159) |
| A controller's restart until it has caught up | 4.8 s (5.1) | 4.5 s (4.7) |

The changes were measured only together. The last row of the first table affects only the creations, and adds a little work to each change.
Its counters take about 80 bytes per distinct replica set, now on standbys too, which matters only for scattered explicit assignments.

## What remains

The goal for the rack was 2 s. Its 20 batches each take about 110 ms of the decision thread and then wait about 40 ms for their commit. A profile of the same steps in one process is flat:
planning 35%, the tracker 20%, the log line 16%, applying 16% and encoding 13%.

| Option | Expected | Why not built |
|---|---|---|
| Plan the next batch before the previous one commits | 0.8 s less | A broker that has returned meanwhile would still be fenced, and it does not reach the goal alone |
| Let the fencing record imply the ISR changes, so that only leader changes are listed | A third of the planning and bytes | It changes the replay rule, and each broker still rewrites every chunk |
| Give a broker only its own cell's changes | A broker's cost would follow its cell | Every broker answers Metadata for all topics |

[Partition groups](partition-groups.md) later built the first option, and shrank each change. At the time, each broker still applied every change of the cluster, in entries of about 100,000. A restart loads the whole snapshot, and the balancer builds its whole model every 5 s, on its own thread.

## The offsets topic

By default it is created once three brokers are active, which then held all groups. Waiting for more brokers needs a count that only the operator knows. Balancing by load does not see it, because idle groups take memory and no CPU.
The balancer now spreads it once a broker has more than twice its share of its rack's replicas. Comparing with the whole cluster's mean would never end in a cluster with a small rack.
Its 120 partitions reach at most 360 brokers, so 100,000 groups would put about 830 on each. That was not run.
