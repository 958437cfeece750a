# Replica placement

[cells-and-balancer.md](cells-and-balancer.md) replaces the choice of leaders and the default number of peers.

## Problem

Replication is batched per broker pair, and a partition receives about 10 records a second. If a broker shares
partitions with all the others, a message carries about one record, and almost any three failures in three racks
hit some partition. Few peers fix both, but leave less freedom to balance replicas, and fewer brokers to take
over from a failed one.

## Design

Each broker belongs to a few copysets. A copyset is formed greedily, by this order of preference: a new rack, an
active broker, a new host, a new peer, the broker in the fewest copysets. The preferred leaders of a topic rotate
over the active brokers, starting with those that lead least, and a partition takes the least loaded copyset of
its leader.

Copysets are not stored. Deriving them from a hash of the membership was rejected, because every added broker would
give all brokers new peers. They are read back from the existing partitions instead, and new ones are formed only
for brokers that have too few. In the test that grows a cluster from 90 to 120 brokers, with a new topic and a
controller failover at each step, the most peers of any broker were 16, and the mean was 11.7.

## The number of peers

400 brokers in 3 racks, 4,000 topics of 50 partitions x 3. The mean is 1,500 replicas per broker.

| `replica.placement.peer.count` | Peers | Copysets | Replicas per broker |
|---|---|---|---|
| 2 | 2-4 | 134 | 786-2,143 |
| 4 | 4-6 | 268 | 1,286-1,671 |
| **8** | 8-10 | 536 | 1,461-1,545 |
| 16 | 16-18 | 1,072 | 1,489-1,512 |
| 64 | 64-66 | 4,288 | 1,492-1,505 |

8 is the smallest of these that balances within 3%. Every broker then leads exactly 500 partitions, with followers
on at least 8 brokers. [aligned-ticks.md](aligned-ticks.md#the-number-of-replication-peers) has the effect on CPU. A value of 1,000 did not finish within
the run's time, so the setting is capped at 64.

With racks of 120, 100, 80, 60 and 40 brokers, the range was 1,464-1,557 with 8-10 peers. With racks of 200, 100
and 100 it was 999-2,002 with 8-16 peers: every partition needs one replica in each rack, so that is forced.

## Cost

On a busy 32-core VM, in a new JVM, deciding the creation of 200,000 partitions (validation, placement and one
encoding of the batch) took 310-496 ms as 4,000 topics, 244 ms as one topic, and 1.8 s as 200,000 topics.

The load counters follow the controller's own decisions, so that a request does not read all partitions. A new active
controller counts once, at its first creation: 51-59 ms for 4,000 topics of 50. That is half of the 100 ms allowed for
the first change after a failover, at that size. Counting on standbys would remove it, and is not done.

## Limits

Nothing moves existing partitions, so an added broker receives new partitions only. The bound on peers holds for
each replication factor separately.
