# The storage tier

## The problem

With a week's retention a broker holds about 1.8 TB, and a replacement copies all of it. The cluster has 200,000 partitions of about 2 kB/s, so a design must not cost
a request or a metadata record for each partition every few seconds.

## Where the catalog lives

Only the last was built, so there are no timings.

| Option | Result |
|---|---|
| Metadata records | Some 15 million objects a week, in an image that every node holds |
| A manifest in the bucket, with conditional writes | Not every compatible server has them. The log start offset would live there too, so an outage would stop DeleteRecords |
| Objects that mix partitions | Fewer writes, but leaders change for each partition, and deletion would need rewrites |
| Self-describing names, and one replicated offset | Built. Committed batches are the same for every leader, so a duplicate upload is harmless |

The log's start offset stayed the local one, which left catch-up, repair and the cleaner unchanged. Replicas also store an earliest offset, and keep leader epochs from there.
An object belongs to a log if the epoch of its last batch matches, as in reconciliation. `spec/tier.pml` passes, and fails without each of five rules.

By calculation, full 16 MiB objects give that cluster 24 uploads a second. With an hour's local retention it has 56. Each object also costs a read-back, a deletion marker and two deletions.

## What the design had to handle

- **Verification** happens just before eviction, not after the upload. That also covers an object whose uploader crashed, and one that was lost since.
- **An absent object** may be deleted, lost or in another bucket. Only a marker, which a leader stores before it deletes, lets a successor skip it.
- **A restored backup** repeats offsets. Its epochs differ only because controllers skip to their clock, so leaders also compare the last batch of other leaders' objects with their log.
- **A hung store** must not delay the other partitions of a fetch. So no fetch waits for it: loads fill a cache, and wake the fetch if it still exists.
- **Deleted topics** need a recorded deletion. If more than 1,000 deletions pass before any collector sees one, its objects stay, and a metric counts the topic.

## A new leader without the store

Only a listing had the timestamps of remote records, so a leader that was elected during an outage failed every lookup by time, and its retention stopped.

| Option | Result |
|---|---|
| Each replica takes the maximum of the extents that it drops | Not built. One record from the future would raise it for good, and an upgraded log would never learn the older part |
| A timestamp in each replication entry | Not built. It costs every append, and changes a frame that is encoded by hand |
| The leader sends a summary with its offset range, and replicas store it | Built. It is true whenever it arrives, and counts only while it covers the remote range, so it needs no order with evictions |

One maximum lets the remote records expire only together. That is the case which frees disk space: local records cannot expire before them.

## Who owns the bucket

A restored copy has every id of its original, so it [deleted the original's objects](bugs/copy-deletes-objects.md). Only the last option was built.

| Option | Result |
|---|---|
| Each cluster writes under a prefix of its own | Both inherit the old objects, and one of them has to delete those |
| A lease with heartbeats | The copy wins whenever the original is stopped, as it is during a backup |
| The controllers' addresses alone | A clone in another network has the same host names |
| A token on each broker's disk | The rollback of one disk, which the cluster tolerates, would stop all uploads |
| Claims that name a position in the metadata, and the addresses | Built. Each controller term has a random id, so two histories differ from their first takeover on. It needs no conditional write: a broker lists, stores its claim and lists again (`spec/store-owner.pml`) |

A non-owner must not upload either, since the owner would delete those objects with the topic. The price is one listing per broker and 30 s, and an operator's step after a restore in place.

**Wrong guess: that a term's id was enough.** An original that runs through a snapshot starts no term. So a claim also has the image's offset, and is renewed when that grows. Raft appended three entries before a restored controller's term, so an original that is ahead by no more
still looks like the backup, as does one that has not run since. Only the addresses tell those apart. A process that has been the owner ignores them, or replacing a sole voter between two claims would stop all uploads.

## The client

The AWS SDK with the JDK's HTTP client adds 8.9 MB of jars, of which a broker without a store loads no class. Credentials, region, defaults mode and profile file are all explicit,
because the SDK otherwise looks for them at a metadata address. Credentials are not refreshed.

## Mutants

At the commit that added the summary, `bin/mutate` caught all five of the tier (simulated). `TierInvariants` caught `tier-epoch-history` at seed 1, `tier-verification` at 5 and `tier-synced-deletion` at 35.
`TransactionLedger` caught `tier-remote-aborts` and `tier-stable-offset` at seed 5. No seed has a second cluster, so the ownership has only its scenarios and its model.

## Wrong guesses

- One block for each response made small objects too slow to replay within a seed's deadline. Joining blocks did not help, because the indexes of finished objects stayed pinned and stopped the read-ahead.
- Polling for cache space [starved a reader](bugs/remote-reader-starved.md).

## Measurements

One run of `bench tier --with partitionsPerTopic=16 --backlog-mib 384,1408`, with a task interval of 1 s and SeaweedFS 4.18 on loopback. Three brokers, the store and the client shared eight cores
of an overloaded machine, so these are only indications. There was no live load, and the store's page cache was warm.

| Retained | Local | An emptied broker is in every ISR after |
|---|---|---|
| 402 MB | 119 MB | 2.7 s |
| 1,476 MB | 62 MB | 2.6 s |

| Replay | MB/s | Leader's CPU-seconds per GB |
|---|---|---|
| One partition | 612 | 4.7 |
| One consumer of all | 789 | 3.9 |
| Eight consumers | 1,112 | 2.8 |

Not measured: a store with real latency, and a broker with 1,500 replicas. By calculation, an hour's local retention leaves such a broker 11 to 22 GB to copy.
