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
- **The price is coarser balance.** In 3 racks a cell of 13 has racks of 5, 4 and 4, and its brokers cannot all be in two copysets. Before those retries, the fullest of 400
  brokers had 21% more replicas than the mean, against 3% without cells. A drained broker's replicas go to the 3 others of its cell and rack, a third more each.
- **Weighting a leader's own rotation** over its copysets, to keep whole ranges of other leaders from confusing the replica counts, gave the fullest
  broker 25% more than the mean with 8 peers. Counting only followers gave 11%.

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

RESULTS

## Limits

- Idle consumers are invisible, so a wide topic without traffic stays wide, and its empty fetches remain.
- A single partition that exceeds a broker's share can only get that broker to itself.
- `rebalance` counts partitions, and knows no traffic. It keeps topics narrow and cells apart, but it can split an application, which the balancer then gathers again.
- Follower load moves only with whole partitions. A rack with fewer brokers than the others therefore gives up leaderships instead.
