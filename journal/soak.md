# The soak test

## The problem

A node must run for years, but the other tests restart it within minutes, which hides a leak. `quorumlog soak` keeps three nodes running and
cycles everything that a node may remember: topics, producers, groups, peers and replicas. The heap is measured by a class histogram, which
forces a full collection and also names what grows. Medians of thirds are compared, because checkpoints make every series a sawtooth.

## Runs

The first five ran on one 4-vCPU machine. Heaps are those of a broker that was never restarted.

| Run | Length | Live heap | Cause |
|---|---|---|---|
| 1 | Stopped after 10 minutes | 11.4 to 13.7 MB | The Metadata cache kept deleted topics, and counted only their encoded bytes. The metadata log and the segment count also grew toward default limits that an hour does not reach, so the test now lowers those limits |
| 2 | Stopped after 33 minutes | 11.5 to 12.7 MB | `long[]` grew. In a heap dump, producer histories held 704 KB: each kept the capacity of its largest backlog |
| 3 | One hour | 11.7 to 12.5 MB, and 12.1 MB on the other broker | Exited with 1: a broker's file count went from 35 to 41. The merge threshold was lowered to 32 |
| 4 | One hour, at 72322ee, with every node setting at its default | 15.6 to 17.0 MB | Exited with 1: file counts went from 36 to 41 and from 35 to 42, and both heaps grew |
| 5 | One hour, with the merge rule below and the default merge threshold | 12.3 MB, flat | Passed, with 31 and 30 files |
| 6 | One hour, at fd3f8ed3, on a shared 32-core machine like the later runs | Flat | Exited with 1: a broker's file count went from 47 to 60. See [the starved merges](#the-starved-merges) |
| 7 | One hour, with that fix | 13.4 MB, flat | Passed: files went from 35 to 36 and from 35 to 37. 9.0 million records, 212 restarts |
| 8 | One hour, at d2bcc586 | 14.4 MB, flat | Passed, all 28 series: files went from 35 to 37 and from 35 to 36. Disk bytes rose by 0.5 to 6.7%, within the tolerance of 10%, and by 0.5 to 4.0% in run 7 |

**The heap in run 4** grew by what the defaults promise to keep: groups for seven days and producers for one. In the second half hour, broker 1 went
from 1,867 to 3,772 groups and from 3,972 to 7,766 producer histories, about 1.1 KB per group with its producers. No hour of this churn can be flat with
those defaults, so the test shortens both. It also takes snapshots every 500 entries, because the default gave the controller's heap a sawtooth of 1.5 MB with
a period of 20 minutes, as long as a third. Nothing bounded the number of groups, so `max.groups.per.broker` now does.

## The file count

At the end of run 4, 13 of broker 1's 26 segments had 37 to 963 KB and were up to 50 minutes old. Each was what a rewrite had left of segments whose
other records had expired. Such a remainder has no dead bytes, so it was not rewritten again, and merging began only at 1,024 segments. The count was
bounded, but would have grown for three days. Run 3 had the same cause: lowering the threshold in the test had hidden most of a flaw in the product.

| Rule below the merge threshold | Result |
|---|---|
| Merge any segments up to 1 MiB | Write amplification in `SegmentCleanerTest` rose from 2.8 to 6.9, above its limit of 4. Not committed |
| Merge runs of eight, up to 512 KiB (3693a62) | Passed that test, but rested on a wrong guess of a few KB per remainder. Eight real ones never fit |
| Merge up to 1/32 of the store, and of `log.segment.bytes` (c80d250) | Chosen. It passes that test, and never copies the 32 MiB segments of a busy broker |

## The starved merges

The limit on write amplification came after run 5: merges use only what a ratio of 2.6 leaves, plus 32 MiB per hour. A repeat of run 6 listed all files every
30 s. One broker's segments below 500 kB went from 2 to 17 in 15 minutes, and they were again the remainders of rewrites.

Small batches exceed that ratio by their padding alone, so the hourly allowance is such a broker's only credit. But every rewrite was charged to the same
balance, and reset it to zero about once per checkpoint. It never reached the size of two remainders.

| Option | Result |
|---|---|
| Charge rewrites nothing | Not built: a busy broker's merges would then add to its rewrites, beyond the ratio |
| A balance of its own for the allowance (0993f645) | Chosen. `SegmentCleanerTest.mergesRemaindersWhileRewritesUseAllCredit` had 61 segments before, and has fewer than 20 (simulated) |

## What still grows

- A log that retains everything keeps 24 bytes per leader epoch, which added about 17 KB per broker in 15 minutes of constant restarts.
- A replica that copies a log treats every producer in it as active, until `producer.id.expiration.ms` has passed again. That is the likely cause of
  the periods of a few minutes in which a broker's producer histories doubled.

Memory outside the heap is seen only as resident size. TLS and SASL were not part of the runs.

## The checks in 0.9.0

**The load.** Topics, producers and groups
are created, used once and abandoned. Every 17 s a partition moves and a node is restarted: gracefully, by SIGKILL or on an empty disk. Two
brokers and a controller are never restarted. Idle groups and producers expire after two minutes instead of days, and scrubs and metadata snapshots are more frequent than by default.

**The tolerances.** The tolerances are 10% (at least 4 MiB) for disk bytes and 10% (at least 4) for files. On the nodes that are never restarted, they are also 3% for the
live heap, 10% for resident memory, 8 descriptors and 2 threads.
