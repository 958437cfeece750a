# Cells, narrow topics and the balancer

## Problem

Twelve brokers carried the design load per broker, and 400 carried a tenth of it. Placement gave the 50 partitions of a topic 50 leaders, as
Kafka does. A partition receives about 10 records per second, so each consumer had 50 connections that delivered single records, and each producer
had one to every broker. The cost was requests and wake-ups, and it grew with the cluster.

On 48 brokers on 8 machines at 250,000 records/s, capping a topic at 4 leaders cut the produce p99 from 803 to 163 ms, and at 1 leader to 107 ms. With
the full size's number of producers it rose to 1,884 ms again. So topics must be narrow, *and* the topics of one producer must share brokers. Nothing
moved existing partitions, and nothing measured which client used which topic.

## The layout

Measured on the same machines with explicit assignments, one cell of 12 brokers per application, one run each:

| Leaders per topic | Peers | Produce p50 / p99, ms | Broker cores |
|---|---|---|---|
| 4 | 4 | 61 / 172 | 12.7 |
| 2 | 8 | 63 / 162 | 12.8 |
| 2 | 4 | 53 / 137 | 12.0 |
| 1 | 8 | 56 / 132 | 12.1 |
| **1** | **4** | 47 / 165 | 12.0 |
| 1 | 2 | 39 / 94 | 11.5 |

The first draft had 2 leaders and 8 peers. A request waits for the slowest of its leader's peers, so the defaults became 1 and 4. With 2 peers a failed
broker's load lands on two others.

- **A narrow first topic would leave a new cluster idle.** So one topic supplies at most half of a broker's leaderships. A cluster with few topics then has Kafka's even spread
  within a cell, with no special case for small clusters.
- **Cells are stored,** as a dynamic broker setting. They cannot be derived from the copysets, because those of an older cluster connect all brokers, and a hash of the
  membership changes with every added broker. Brokers without replicas are dealt again whenever one is added; otherwise brokers that start one by one
  fill the first cell from one machine.
- **Few peers exposed the greedy copyset builder.** With 2 peers it formed 18 triples on 48 brokers instead of 16, because a cell's last brokers
  shared a rack. It now takes the best of up to 24 attempts per cell.
- **The price is coarser balance.** In 3 racks a cell of 13 has racks of 5, 4 and 4, and its brokers cannot all be in two copysets. With 4 peers and before those retries, the fullest of 400
  brokers had 21-30% more replicas than the mean, against 3% with 8 peers and no cells. A drained broker's replicas go to the 3 others of its cell and rack, a third more each.
- **Weighting a leader's own rotation** over its copysets, to keep whole ranges of other leaders from confusing the replica counts, gave the fullest
  broker 25% more than the mean with 8 peers. Counting only followers gave 11%.

### The size of a cell

One run each of c4b8bf63, one after the other on the same machines: 48 brokers, 250,000 records/s, measured from 60 s after a cold start, then three crashes.
Times are in ms, with the worst crash in parentheses.

| Brokers per cell | Produce p50 / p99 | Broker cores | Writable after a crash | Stall | Full ISRs after the restart | Leaders moved in 80 s |
|---|---|---|---|---|---|---|
| 6 | 45 / 109 | 11.3 | 316 (474) | 628 (759) | 5,228 (10,375) | 770 |
| **12** | 31 / 107 | 12.2 | 257 (527) | 465 (559) | 4,463 (7,843) | 855 |
| 48, that is no cells | 168 / 844 | 17.2 | 447 (491) | 573 (762) | 6,281 (7,321) | 13,133 |

A failover and a restart involve the four peers in any cell, so they hardly depend on its size, and 6 and 12 differ by less than runs do. Twelve stay, because a drained broker's replicas then have three
others of its rack to go to instead of one. Without cells the hints have nothing to point at, and the balancer was still gathering the applications. The rebuild of an empty broker was not timed.

## Measuring

Brokers count batches, records and bytes per partition and per pair of connection and topic, in hash maps that each report replaces. Reports go to all
controllers on connections of their own, so any dashboard has them and no heartbeat waits behind one. A client is a principal, client id and address: a
connection does not identify it across brokers, and consumers have no producer id.

The cost model is linear in the partitions, and independent of their placement. Measured request counts would be exact, but would change with every move, and
the balancer would react to itself. A request costs 20 µs: going from 2 leaders to 1 removes an estimated 36,000 requests/s and saved 0.7 core in the table
above. The rest of the load-dependent CPU time, divided by the batches, gives about 13 µs for a leader and 6 for a follower. The costs per byte are guesses.
Machines differed twofold in speed, so each machine's measured loop time scales its share, with a dead band of 15% and a limit of 1.6.

## Planning

**Local search on the request count cannot start.** An application that is spread evenly over four cells gains nothing from its first move, because its
producers still talk to every broker. So the planner finds applications, gives each a home of as many brokers as its share of the load needs, and moves topics there. The
home is where most of the application already is. Each move strengthens that choice, so no plan is stored and a controller failover loses nothing.

Widths and homes follow *shares* of the load, and only "hot" has an absolute threshold. Otherwise each night would gather the applications, and each morning spread them.

The keyed load converged with the first version. The mixed load took three corrections. Each row is three seeds on the model below, with 48 brokers:

| Version | Partitions moved | Requests/s saved | Last move |
|---|---|---|---|
| A writer counts for a topic if it has a quarter of the busiest writer's rate | 13,200-17,900 | 0-5% | still moving at 600 s |
| It counts if its share of the topic is near its usual share; topics then join the group that writes most of them | 14,100-17,500 | 7-14% | 328-656 s |
| Unless the application is scattered, each move must save requests by itself | 13,400-14,700 | 8-14% | 490 s, or still moving |
| The saving must grow with the partitions that move | 7,700-11,000 | 7-12% | 345-647 s, or later |

In the first, each of a large application's 15 producers wrote 6% of a topic and a foreign one 2.5%, so small applications took foreign topics, and different ones in each plan.
The third alone did little: its late moves were topics with hundreds of partitions and a few records per second.

Considered and not built:

- **Community detection by modularity** splits an application whose consumers each read two or three topics, and joins two that share a reader.
- **Narrowing by leaderships first.** Three replicas of 50 partitions on 48 brokers leave a cover of a dozen or more leaders, and all would move again.
- **One stored plan for the whole migration** needs job records, and is stale long before it ends.

## Results on a model

Simulated: `BalancerConvergenceTest` runs the production balancer, placement and metadata image against modeled brokers with noisy reports. Each move takes 2 s,
and requests are computed from the clients' rates, not counted. Each broker has 500 partitions and 5,200 records/s. One seed per row.

| Brokers | Start | Last move | Replicas copied | Requests/s before and after | Brokers per application before and after |
|---|---|---|---|---|---|
| 48 in uneven racks | Random names, one by one | 285 s | 51,200 | 161,000, 97,000 | 47.5, 16.0 |
| 48, five applications | The same | 191 s | 50,800 | 171,000, 99,000 | 46.8, 12.0 |
| 48 | The same, with six controller failovers | 281 s | 53,600 | after: 101,000 | after: 12.5 |
| 400 | The same, without failovers | 433 s | 567,600 | 1,692,000, 796,000 | 156, 12.6 |
| 48 in uneven racks | The layout of 0.1.0 | 393 s | 67,500 | 323,000, 94,000 | 48, 12.0 |
| 400, before the pacing below | The layout of 0.1.0 | 484 s | 602,200 | 3,305,000, 808,000 | 400, 10.4 |
| 48 and 400 | Created with hints | none | 0 | 96,000 and 790,000 | 12 |

No move followed for 300 s (90 s with 400 brokers), nor when all traffic fell to a hundredth and returned. A topic that became 20 times hotter took the busiest broker to 2.1-2.6 times the
mean batch rate, and 55 s later it had 11 to 19 leaders and the ratio was 1.3-1.5. Mixed loads settle more slowly, in 220 to 1,120 s over the seeds and versions tried, because a displaced topic returns only after
its pause. A plan took 10-50 ms of CPU time for 24,000 partitions and 140-380 ms for 200,000, or 1 s while those were all wide.

## On real processes

24 brokers on one overloaded machine, 4,000 records/s in two applications with random topic names, and a threshold lowered to match: 558 of 960 partitions moved, all but 25 within 25 s of the first record,
and the last after 90 s. All 708,130 records were checked. `verify --operations=BALANCE` held every promise over 10 faults.

**The first run with 400 brokers on 64 machines showed what the model lacks.** The machines' speed factors all took effect in the same plan, which moved about 150 topics in one instant. A leader change runs code that is
not yet compiled on both brokers, so the hot machines stalled for 1 to 8 s, and the produce p99 went from about 150 to 1,100 ms. A machine now gives or takes one topic per plan, a plan's moves start in five batches, and a relief ends at
122% instead of 115%. On the model that costs a hot topic nothing within its first minute. It made the older layout converge in 393 s instead of 264 s.

**Dropping the queue at every problem** left topics half moved, and their second move counted as an oscillation. With a broker that was marked slow every 6 s, no problem would
ever have lasted three plans. Planned copies now wait for up to a minute, and a pause forgets nothing. This was found by reading, not measured.

## Limits

- Idle consumers are invisible, so a wide topic without traffic stays wide, and its empty fetches remain.
- A single partition that exceeds a broker's share can only get that broker to itself.
- `rebalance` counts partitions, and knows no traffic. It keeps topics narrow and cells apart, but it can split an application, which the balancer then gathers again.
- Follower load moves only with whole partitions. A rack with fewer brokers than the others therefore gives up leaderships instead.

## Details of the rules in 0.9.0

**The interval.** The active controller estimates each broker's CPU time once per 5 s and 250,000 partitions.

**Slower machines.** A machine whose event loops need more CPU time for the same traffic gets a smaller
share, down to 62%.

**Further limits on moves.**

- Nothing moves for a minute after the traffic has jumped to four times its peak and over 500 batches per second and broker, because the brokers then compile their code.
- Applications whose requests each cost less than a quarter of a broker's load gather only if that saves 1% of the cluster's load in all.
- A broker whose work is delayed by more than the session timeout takes part in at most four moves at a time, and in none in its first two minutes, except to relieve a hot broker.
