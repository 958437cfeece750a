# State snapshots for new replicas

## The problem

A replica derived its producer state from the batches that it copied, plus the headers of at most the latest 1,000 to 5,000 producers below the start offset.
Retention and compaction remove batches, so a copy [answered retries differently](bugs/old-retry-on-copy-of-compacted-log.md) from its source. Transactions could not be derived at all.

## Options

None was timed.

| Option | Result |
|---|---|
| A snapshot after the copy | Not built. The follower must pause at exactly its offset, and the state is still incomplete between two chunks. |
| A snapshot at the end of the compacted range | Not built. The leader keeps five batches per producer, so it does not know the state at an old offset. |
| Reading the leader's current state for each chunk | Not built. The result has no single offset, which transactions need. |
| Sending whole producer files | Not built. They hold all partitions, and the follower would need a checkpoint and two files for each snapshot. |
| A snapshot at the high watermark, before the batches, stored in the WAL | Built. |

The leader encodes what it has in memory at once, and keeps the immutable producer files from being deleted. It merges nothing: a history is the concatenation of its parts, so the follower joins them as it does its own.
Each link sends one snapshot at a time, which bounds those copies.

## What the design had to handle

- **State ahead of the log.** Until the follower reaches the snapshot's offset, it would report duplicates of batches that it lacks. It therefore counts as damaged in elections. If it must lead all the same, it abandons the snapshot and rebuilds.
  The offline `recover-metadata` at first missed that rule, which a model-run review found.
- **Eviction during a transfer.** Eviction goes by offset, and all chunks lie below one offset. The old rule, no eviction while any restored entry is newer than the checkpoint, would evict nothing during a long transfer. The event loop now exempts only the producers of those chunks.
- **Compaction overtakes a copy.** The leader does not track gaps. A follower that meets one ends its session and requests a snapshot.
  That alone [could repeat without end](bugs/compaction-overtook-every-copy.md), so the repeated copy limits the leader's compaction.
- **Expiry.** Chunks carry each producer's age. With the time of receipt, repeated moves would keep producers for ever.

## What could not be deleted

The plan was to delete all derivation from headers. Feature level 5 cannot store a snapshot's offset, and its logs must stay usable by the previous release after a rollback.
So `DELETED_BATCH` and `FirstSequenceField` remain until that level is dropped. `RecentBatches`, `lastGapEndOffset` and `reclassifyGap` also serve a sole replica's rebuild of a compacted log, which without the retained headers would store a retry twice.
Release 0.7.0 has [dropped the level](dropping-level-5.md), and the exemption in `ProducerAgreement` below.

## Limits

A session that restarts before the log has reached the snapshot transfers the whole snapshot again. A leader that has lost producer state sends none until it has rebuilt it.

`ProducerAgreement` compares the replicas' producers at the end of a seeded run. Once seeds started at level 5, it reported that level's limit: a copy of a compacted or trimmed log
has a later first sequence. Only that field is exempt, and only in those seeds.
