# The cluster image

## Problem

Each of 400 brokers holds the metadata of 200,000 partitions, and applies the same batch of about 1,500
changes when a broker dies. Clients are stalled until that batch is applied. The image must also be readable
off the event loop, for snapshots and large Metadata responses, so it is immutable.

## Design

- A topic is pages of 64 chunks, and a chunk is 32 partitions in two `int[]`: 28 bytes for a partition with
  three replicas. A batch copies the chunks and pages that it changes. A leadership change shares the replica array.
- Topics sit in a paged array. Two hash tries map the id and the name to the slot. They iterate in (hash, key)
  order, which depends on the contents alone, so equal images encode to equal snapshots, and the image's hash is
  the snapshot's. The hash therefore reads every partition; it is meant for checks, not for heartbeats.
- The per-broker index lists chunks, not partitions, and a lookup scans each listed chunk. It only grows, and is
  compacted when more than half of a broker's entries belong to deleted topics. A persistent set for each broker
  was rejected on paper: creation and snapshot loading would make about 500,000 path-copying inserts on every node.

## Measurements

400 brokers, 200,000 partitions x 3, Serial GC, a new JVM for each run, on a 32-core VM that other work kept at a
load average of about 20. Times are milliseconds. "First" is the first broker loss in that JVM, which is the
realistic case; "warm" is the median after 200 others. Applying includes decoding.

The first version stored the topics in the two tries and decoded all records with the reflective codec. The second
added the paged array and hand-written codecs for the two records that list partitions. They were measured
together, so the gain of each alone is unknown. Runs alternated, on 4,000 topics of 50 partitions:

| | First version | Second version |
|---|---|---|
| Apply a broker loss (32 KB), first | 30.3, 25.4, 23.7 | 9.4, 10.2, 11.2 |
| The same, warm | 2.6, 3.6, 2.5 | 1.8, 1.6, 3.0 |
| List one broker's partitions, first | 19.5, 24.3, 18.4 | 6.2, 7.0, 7.0 |
| Load the snapshot and compare images | 155, 169, 105 | 218, 187, 197 |

Loading became slower, which was accepted for the faster failover. The wrong guess was that O(changes) is enough:
the changes of one broker loss are spread over about 1,100 topics, so the constant per topic matters, and the code
runs before the JIT has compiled it.

The second version by shape (one run each for the last two):

| Topics x partitions | Heap | Snapshot | Encode | Load | Broker loss, first / warm |
|---|---|---|---|---|---|
| 4,000 x 50 | 10.0 MB | 2.8 MB | 60-75 | 187-218 | 9-11 / 1.6-3.0 |
| 1 x 200,000 | 8.7 MB | 2.7 MB | 59 | 182 | 7.1 / 0.7 |
| 200,000 x 1 | 73.5 MB | 8.8 MB | 465 | 1,793 | 22.1 / 4.3 |

With one partition per topic, a topic's own objects (about 370 bytes) dominate, and the image is far from small.

## Large batches get brokers fenced

A broker applies a batch in one task, and its heartbeats vouch for that event loop. On six real brokers, a topic of
50,000 partitions was created in 340 ms and nobody was fenced. A topic of 200,000 (100,000 replicas per broker, on
an overloaded machine) got three of the six fenced. So `max.partitions.per.request` defaults to 20,000, and brokers
forward a request in slices of about 5,000 partitions. Deleting a topic that was grown far beyond that limit is
still one batch.
