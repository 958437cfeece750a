# Partition groups

## Problem

The loss of one of three racks changes every partition three times: the fencing, the leaders' release of former members, and the return to the ISR. Every node's work, each entry's size and
the snapshot followed the partition count, at about 1 µs and 7 bytes per change. With 1,000 brokers and a million partitions, the controllers sent 7 GB for the fencing alone.
[The earlier profile](control-plane-size.md#what-remains) was flat, so no local change could help.

Placement gives a topic's consecutive partitions about four distinct replica lists, and those partitions fail and recover together. Only their epochs drift apart over time.

## Options

| Option | Outcome |
|---|---|
| Give a broker only its cell's changes | Not built: every broker answers Metadata for all topics |
| Apply other cells' changes lazily, at the first read | Not built: workers read images, each snapshot reads everything, and the controller gains nothing |
| Let the fencing record imply the ISR changes | Not built: it changes a safety rule's replay, and helps only one of the three waves |
| Group partitions by their whole state, epochs included | Not built: about 5 bytes per partition in a new cluster, but each repeated proposal splits a group for ever |
| **Group by replicas and leadership, and keep the epochs by row** | Built. Groups merge again when the ISRs are full |

`PartitionChunk` stores each distinct assignment and leadership of 64 partitions once, with a mask. The controller plans, tracks and logs by `PartitionGroup`. From level 7, a change and a snapshot's state
carry a mask too. Failures are sorted by cell, because a cell's brokers share topics, which batches of arbitrary brokers copied up to four times.

## Results

A quiet 32-core machine ran five controllers on 14 cores, and 12 real brokers with 60,000 records/s on 8. Beside them, 990 **simulated** brokers held 990,000 partitions. They echo nonces, propose shrinks after 350 ms, confirm
their ISRs, and propose expansions 2 to 8 s after a peer's return, but hold no data. That variant of `SimulatedBroker` is not in the repository. One rack of both kinds was killed, and restarted after 8 s.
d3903e29 and e89fe7e5 ran alternately, three times each. The parts of the change were not measured separately.

| Median (worst) | Before | After |
|---|---|---|
| Last fencing committed | 3.79 s (4.69) | 2.25 s (2.26) |
| Stock producers' stall at the loss | 1,265 ms (1,342) | 867 ms (1,614) |
| The same at the return | 378 ms (615) | 373 ms (381) |
| Restarted brokers serve | 9.2 s (13.1) | 6.1 s (6.2) |
| Real brokers in all ISRs | 11.9 s (15.0) | 10.4 s (10.5) |
| All controllers' `metadata-fetch` threads during the outage | 10.3 CPU-s (10.9) | 5.1 (6.4) |

The stall's ranges overlap, so no gain is shown there. The real brokers were usually in the first batch, so it is not that of the last brokers to be fenced.

Single runs on a shared machine, with a million partitions and 1 GiB per node:

| | Before | After |
|---|---|---|
| Snapshot | 14.3 MB | 4.4 MB |
| Live heap of a broker without replicas; of a standby | 63 MB; 68 MB | 33 MB; 38 MB |
| CPU time of a broker's restart | 7.0 s | 3.3 s |
| CPU time of a controller's restart | 10.9 s | 12.5 s |

**Wrong guess: that the snapshot's size makes a controller's restart slow.** Its 1.2 s of decoding is mostly per topic, and runs in the interpreter, while the compilers work through the eagerly queued methods.

## The order of decisions

In those runs the simulated leaders still proposed about 450,000 shrinks, because each batch waited for the previous commit and for new echoes, and the controller decided shrinks in between. Two changes follow from that.
Neither has a timed comparison.

- All batches of one decision are appended at once. A broker that returns within that time is still fenced, which costs one unfencing.
  The controller decides nothing else meanwhile. For 1.2 million partitions that took under 0.9 s of CPU, but 10 s on a machine with a load average of 150. No node with 1 GiB exited, and there was no election.
- Requests that shrink an ISR or release an ELR overtake those that only release former members or expand.

## Short of CPU

Six real brokers with 30,000 records/s, each rack's two on one core, one run each on a shared machine. No record was lost, and no live broker was fenced.

| Rack away for | Stall at the loss | At the return | Full ISRs |
|---|---|---|---|
| 30 s | 898 ms | 809 ms | 18 s |
| 125 s, starting 5 s after another rack's broker had returned from an outage of 29 s | 4,489 ms | 921 ms | 36 s |

In the second run, half of the partitions had one replica until that broker had copied their backlogs. The stall at the return came with the largest failback steps. An outage of ten minutes was not run.

## What remains

- A broker's cost still grows with the cluster: 15 MB of heap per million partitions, and 150 ms of CPU in cold code for a rack's fencing. That misses the goal of 1.2 times the cost among 48 brokers.
- ISR proposals were sent and decided per partition, [until 0.9.0](grouped-isr-proposals.md).
- The balancer's plan is linear. With a million scattered partitions it took 2.5 s, of which about 40% was a scan of all brokers for each moving topic. That scan is now shared by an application's topics.
- The suspected limits of groups did not reproduce. A broker with 30,000 groups served their offsets 2.4 s after its restart, where 28 s was once measured under heavy CPU steal.
  Metadata responses share their encoded brokers and topics. The effect of 8,000 restarting groups on other clients' p99 was not measured.
