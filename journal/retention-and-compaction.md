# Retention and compaction

The rules are in `docs/development/storage-format.md`. Alternatives were rejected by reasoning and not built.

## The problem

Partitions share segments, so one partition with a long retention kept every segment alive, and a nearly idle broker
added a segment per minute for ever. Retention and compaction settings were only stored.

## Decisions

**The cleaner runs on the checkpoint worker, in steps of at most 4 MiB.** That worker already owns a copy of the
state, and a checkpoint is already an atomic switch of files. A thread of its own would need snapshots, and a second
commit protocol. A job checks before each step that its inputs still exist.

**Dead bytes are measured, not tracked.** Exact counters would need memory for partitions x segments. Instead a
segment's index is read again after a log has discarded batches in its checkpoint range, and once after a restart.

**Rewriting is lazy.** A segment must be 25% dead, so a freed byte costs at most three copied ones (19 when space is
short). Such bytes must also be 10% of the store, because under uniform retention a segment is partly dead only
shortly before it dies whole. Merging starts only above 1,024 segments.

**Compaction writes to segments of its own.** Filtering the shared segments in place would copy all other topics'
data in each pass. Now a pass copies one partition's surviving records, and its input becomes ordinary dead bytes.

**Empty batches carry the history.** A replica derives epoch boundaries from the batches that it copies. Had
compaction removed an epoch's last batch, a rebuilt replica would later, as the leader, ask a follower to truncate
committed records, and be refused. So that header stays, as do those of each producer's recent batches.

**A tombstone horizon, and not only a timeout.** With `delete.retention.ms` alone, a follower that is away for longer
keeps a deleted key. Waiting for all replicas is not enough either, because a disk can be restored from an old image.
So every replication entry carries the leader's horizon, and a follower below it starts again.

**Time needs a second source.** Limiting the wall clock by the monotonic one does not survive a restart with a wrong
clock. Brokers therefore tell their peers the time once per sweep. A broker without peers has only the weaker limit.
That gives a lower bound of the time. The start of a tombstone's retention needs an upper bound, the latest of all those clocks;
using the lower one for both was a bug that one of 80,000 seeds found. The controllers [confirm the time too](bugs/peers-confirmed-shared-clock.md).

**Settings need a quorum.** See [the review of all removals](data-removal.md).

**A full follower refuses sessions instead of withholding acknowledgements.** Withholding filled the link's window, so
by reasoning the follower could never have received the start offset that frees its disk. For the same reason
retention, unlike DeleteRecords, proceeds below the minimum ISR.

## Measurements

**Write amplification of merging (simulated disk, one run).** 200 checkpoints of 12 KB with the threshold lowered to 16
segments wrote 2.80 bytes of segment files per stored byte, the first write included and the WAL excluded
(`SegmentCleanerTest`). That of rewriting and compaction was not measured; the bounds above are derived.

**A full disk (real processes, one run).** Three brokers shared a 400 MiB tmpfs with a reserve of 150 MB. Four fifths
of the records had `retention.ms=15000`, and shared their segments with records that stayed. The Java producer got
`KAFKA_STORAGE_ERROR` after 805 records of 100 KB, with 124 MB free, and kcat then read all 161 records of the second
topic. Writes succeeded again at the sample at 18 s, and 314 MB were free at 21 s.

**A bug that a scenario found.** Once nearly full, the monitor polled only once per second and no longer by WAL growth.
A follower, which keeps appending into the reserve, ran out of space within that second and halted.

**A bug that a review found.** A compaction request carries an offset from the event loop, whose state differs from
the worker's. If the start offset moved inside a batch during a checkpoint, or the log was copied again while the request
waited, that offset was no batch end. The compaction then read nothing and marked an intact replica as unreadable. It
now continues to the next batch end.

## Seeded runs

Half of the seeded cluster runs have a topic with a random mix of retention by time and size, compaction, tombstones and
DeleteRecords. Its producers retry until they succeed, so the offset of nearly every record is known at the end, and
`CleanupChecker` then judges every fetch and start offset of the run, and a snapshot of each replica. Judging a read when it
arrives would have had to excuse any gap whose key had a write in flight. Clock faults widen the allowed age only by what two
brokers' clocks have gained, which is the documented rule.

Seed 109 of the first 300 found that retention by size deleted too much: a compaction had split an extent and estimated the size
of the rest from its offsets. The rest is now measured from the index.

The old DeleteRecords workload spared a producer's last batch, because a replica that copies a log without that batch cannot
recognize its retry. Retention spares nothing, so the leader now sends the headers of such batches with the start of a copy. The
first 1,500 seeds without the exception did not reach this bug; `DeletedBatchRetryTest` stages it.

## Not done

- The segment count is bounded by the larger of 1,024 and about twice the data divided by 256 MiB, so it still grows
  with the data. Start-up time and checkpoint size were not measured at scale, nor the cleaner's effect on latency.
- A compaction covers 700,000 new keys and copies the partition's whole compacted part, for which it needs free space.
  Partitions with far more keys have a high write amplification.

## Details of the rules in 0.9.0

**Clocks without a majority or a peer.** While only a minority of the controllers answers, the last majority's readings count. Without a peer the monotonic clock must agree instead: if the clocks of the
broker and of the controllers then all jump forward, records stay that much longer until the broker restarts. Without a peer, the time of `LogAppendTime` does not follow a backward step of all those clocks until the broker restarts.

**Merges.** One starts when adjacent segments together hold at most 1/32 of both `log.segment.bytes` and the store; or there are more than `log.segment.merge.threshold` segments; or sparse segments together are four times their largest. Only their count merges those with a retention below 8 minutes.

**The steps of a compaction.** A compaction maps the keys of the uncompacted records, as far as a tenth of the heap allows (2 million keys with 512 MiB), and then copies the log from its start. After each quarter of
`log.segment.bytes` the copy replaces its input, so the extra disk space does not grow with the log. Input that shares its segments with other partitions is freed by rewrites, for which
compaction waits once it has taken a third of the space above the reserve. A record is compacted about
five seconds after `max.compaction.lag.ms`, plus the time of that copy. Such overdue logs have three jobs of their own, which share the cleaner's rate with the others:
for logs up to 1/16 of `log.segment.bytes`, up to all of it, and beyond.

**An unreadable log.** An unreadable log is not compacted until it is repaired, unless it is the partition's only replica. Then the records after its compacted and its damaged extents are compacted
among themselves, into segments that count as [patches](../docs/development/storage-format.md#damage), and each key's last tombstone stays.

**The age of a tombstone.** `delete.retention.ms` counts from when all replicas are in sync and none still serves the deleted records:
a replica that has compacted tombstones makes the others compact as far. A start time that is ahead of every clock is taken again.

**The last stable record.** The last stable record is never removed: if it is an expired tombstone, it ages again from the next compaction.
