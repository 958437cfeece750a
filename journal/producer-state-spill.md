# Producer state that does not fit in memory

## The problem

At 0d59a36, about 3,000 idempotent producers in a day, each writing to a broker's 1,500 partitions, made two of three brokers exit with
`OutOfMemoryError`. An entry cost about 800 bytes: the event loop and the checkpoint worker each held it, and every checkpoint encoded
all entries again (86 MB per checkpoint with 1,000 producers). The only bound was a limit per client, which refuses producers.
The requirement is 20,000 such producers, 30 million entries, in a process of 2 GiB, whose heap is 512 MiB.

A second fault was in the same state. Entries were dated and expired by the wall clock, so a clock that was two days ahead during one
checkpoint forgot every producer, and a retry was stored twice.

## Options

| Option | Result |
|---|---|
| Shrink idle entries to a sequence number | Not built. Even 8 bytes each are 240 MB, the original offsets are lost, and the next load is larger. |
| Evict the oldest producers | Not built. An evicted producer's retry is stored twice. |
| Files sorted by producer | Not built. A returning producer is one read, but compaction and a replica's rebuild need one partition's producers, and would read everything. |
| Spill at every checkpoint | Not built. It is simpler, but every broker would read the disk for its first batches after a restart. |
| Files sorted by partition and producer, once the state is large | Built. |

The files reuse the segment layout with producer ids as offsets, so the writer, the index search and the checksums already existed.

**A history is the concatenation of its parts.** A follower never checks sequences, so it never reads the disk: it starts a new part in
memory. Truncation removes uncommitted batches only, which are never only on disk. Nothing that a lookup has read is cached, because the
batch that follows it creates a part in memory that answers the next check.

That broke the old test for "this log has seen the producer's whole sequence", which was the highest forgotten producer id: a follower
cannot tell a spilled producer from one that resumes in the middle. Each part now records the sequence from which it is contiguous,
which is exact, also across the gaps of a compacted log.

**New producers need no lookup.** A broker epoch issues ascending ids, so the highest spilled id per epoch proves that a higher one is new.
That takes 8 KiB, where a Bloom filter would grow with the entries.

**Two copies.** A damaged record can be fetched from a peer, but no protocol repairs producer state, and forgetting it can duplicate a batch.

**Running time.** Producers age by the monotonic clock, continued from the checkpoint. Peers' clocks would also have worked, but the
state is local and keeping it longer costs only disk space. Checking retention for the same fault found another: a leader whose clock was
eight days behind gave batches a `LogAppendTime` at which they expired at once. That time is now raised to the earliest of the peers'.
A broker without peers had only its monotonic clock, and deleted its records if it started with a wrong time. It now checks the controllers' clocks.

## Measurements

One run with one broker, `-Xmx512m`, on a machine that other work loaded beyond its cores. Each producer sent one request with a batch for each of 1,500 partitions.

| | After 1,000 producers | After 20,000 |
|---|---|---|
| Errors or wrong offsets | 0 | 0 |
| Peak RSS | 314 MB | 547 MB |
| Checkpoint file | 1.1 MB | 1.8 MB, nearly all extents |
| Producer files, both copies | 44 MB | 481 MB: 8 bytes per entry and copy |

The day took 378 s. Afterwards 150,000 retries from 100 of the producers all got their original offsets, at 8,300 lookups per second, and
30,000 following batches were appended. At this rate, 230 times the day's, the growth of the state starts a checkpoint for every 2 MB
of records. The broker then writes 4.8 bytes per stored byte, appends wait for up to 0.9 s, and merges fell behind by up to 109 files.

With three brokers of `-Xmx256m` and the Java producer, 300 producers wrote to 1,500 partitions, one broker was killed after 200, and a producer that had
been idle throughout then wrote again. All 453,000 records were acknowledged and read once.

Seeded runs rarely spill, so 100 seeds were run with the memory for producers cut to 600 bytes (simulated). They made 15,303 lookups and duplicated nothing.
Eight ended with a replica outside its ISR, as seeds of the unchanged build did. In the one of those that was examined, a broker stayed marked as slow.

`ProducerSpillTest` bounds the checkpoint to 16 KiB; before the change it failed at 196 KB after the first checkpoint. The two clock tests in
`ProducerStateTest`, and the two new ones in `RetentionScenarioTest`, failed before their fixes too.

**An omission in the first version.** A leader sends a rebuilt replica the state of producers whose batches are deleted, and took it from
memory, which is empty after a spill and a restart. The session now waits while a worker reads the files.

## Many producers that all stay active

With 200 producers that each write to all of a broker's 1,500 replicas, 300,000 histories of five batches did not fit in the cache, which then evicted whole histories. Most batches waited for a disk read: on 48 brokers
those reads took 1.7 cores. A second pass now shortens each spilled history to its newest batch, a third of the size, before any is evicted. Only a retry needs the older ones.
In `ProducerSpillTest` that took the lookups for 10,800 batches from 2,459 to 0.

**Wrong guess: that this was the cause.** On 12 machines the reads still took 1.8 cores, and the produce p99 was 7.6 and 13.4 s, against 3.9 and 4.1 s for 0d59a36. They were for first batches. The highest spilled id
is kept per broker, so a producer that had been spilled for one partition was looked up in each other one that it reached, and a skewed load reaches new ones for minutes. A log that has evicted nothing since it was opened
has all its producers in memory, and now reads nothing for an unknown one. [docs/performance.md](../docs/performance.md) has the result.

## Details of the rules in 0.9.0

**State snapshots.**

| The follower's log | Consequence |
|---|---|
| Lacks chunks, or ends below the snapshot | It cannot join the ISR, and counts as damaged in an election. Its next session starts a new snapshot |
| Meets an offset gap above the snapshot | It ends the session, and requests a new snapshot (the event `replication.snapshot_requested`). Until it is in sync, the leader then compacts only up to that snapshot or what it has sent, unless its disk is nearly full |
| Is elected without a complete snapshot, because no better log exists | It refuses idempotent batches until it has rebuilt the state from its own batches (`replication.snapshot_abandoned`) |

**Rebuilding lost producers.** `LOST_PRODUCERS` is cleared by copying the log again. A leader that is alone in its ISR instead rebuilds
the state from its own batches (the event `storage.producers_rebuilt`), after unreadable ones have been repaired if the partition has other replicas.
If batches were deleted or compacted and the min ISR is above 1, it waits for a successor, until a follower needs its snapshot and no other ELR member remains.
A sole replica skips corrupt batches, but waits until those in a bad sector are readable or deleted.
A rebuild takes a skipped batch's producer from that batch's record. Data of level 5 lacks it, so there the rebuild waits until the batch is restored or deleted.
A start-up that restores a batch which a rebuild has skipped marks the log `LOST_PRODUCERS` again.

**Chunks** of a state snapshot hold about 1,000 batches each.
