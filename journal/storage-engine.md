# Storage engine

The layout is in `docs/development/storage-format.md`. This entry records why it is that way.

## The problem

One broker holds 1,500 replicas that receive 15,000 batches/s of about 270 bytes, or 24 replicas that
receive 100 MB/s, and syncs before it acknowledges. A file per partition would need a sync per batch
in the first shape. So all partitions share one WAL, and a background checkpoint sorts committed
batches into segments.

## Decisions

Unless numbers are given, the alternatives were rejected by reasoning and not built.

**A checksum per sector, not per frame.** With one checksum per group commit, a flipped bit in the
last synced frame looks exactly like a torn write, and the broker would silently forget acknowledged
records. A torn write leaves each sector old or new, and both validate, so a sector that does not
validate is damage. It costs 20 of 512 bytes and a copy on the sync worker. Cold reads of the WAL
verify themselves as a side effect.

**A new generation after each restart, not a position jump.** Either keeps later frames from adopting
surviving sectors of a torn write. A jump would hide a rolled-back disk from the controllers, which
compare positions.

**The checkpoint worker replays the WAL into its own copy of the state.** A snapshot taken on the
event loop stalls it for O(partitions x producers). An incremental snapshot gives each partition a
different position, and then WAL damage inside that window leaves no consistent state to return to.
Replay reuses the recovery code and shares nothing mutable. It costs a second copy of the state and
a second read of the WAL. The loop only swaps in the new extent lists, in O(partitions).

**Uncommitted batches go to a tail file under their WAL positions.** The loop's index needs no update,
and a partition that cannot commit pins no WAL file.

**Extents instead of a run index.** Seven days at 4 MB/s in 32 MiB segments make 75,000 segments, so
over 100 million (partition, segment) runs. Memory holds at most 64 extents per partition, each naming
a range of checkpoints, and a read does a binary search on disk. Because extents name checkpoints and
not files, rewriting or merging segments will only have to change the segment list.

**The high watermark rides in each batch's entry.** Separate entries are written only before a
checkpoint or a shutdown, for logs whose last advance no batch carried.

**Producer history keeps all uncommitted batches plus five.** Truncation then just removes entries, and
there is no undo log.

**An unknown producer must start at sequence 0 unless the log may have forgotten it.** Kafka requires
that only on a log that never held a record. Here a log remembers the largest producer id that it has
expired (or that it lacks history, after a reset), and any larger unknown id is certainly new. That
also closes the reordering of a refused first batch on a non-empty log. The cost: a producer that
continues its sequence into a recreated topic gets an out-of-order error even if others wrote first.

## Measurements

`StorageBenchmark` (in the module's tests) with Serial GC and a 256 MB heap, on a 32-vCPU VM with ext4
on virtio. Load is open loop with a 2 ms tick and skewed partitions; latency counts from the scheduled
time, so it includes the tick. **Other work kept the load average between 10 and 60, and each column
is one run of 10 to 20 s**, so differences below about 40% mean nothing.

| | 1,500 logs, 15,000 x 270 B/s | 24 logs, 200 x 500 KB/s, buffered segments | the same, uncached segment writes |
|---|---|---|---|
| Append | 3.4 µs | 176 µs | 117 µs |
| Schedule to sync: p50 / p99 / max | 3.0 / 4.3 / 52 ms | 3.7 / 11.8 / 20 ms | 2.8 / 6.4 / 10 ms |
| Cores: loop (with the generator) / sync / checkpoint | 0.11 / 0.13 / 0.06 | 0.12 / 0.20 / 0.31 | 0.08 / 0.15 / 0.13 |
| Recovery, warm JVM and page cache | 120 ms | 171 ms | 79 ms |
| Backlog read, one reader | 165 MB/s | 1,075 MB/s (cached) | 326 MB/s |

Worse runs: the first shape had p99 8.3 ms, max 67 ms, recovery 256 ms and 62 MB/s in its first run,
and the last column p99 13.6 ms and max 33 ms in another. The cause of the maxima was not found.

**Wrong guess: that the copies would dominate a checkpoint.** It was page cache allocation. In C on
this VM, appending to a new file cost 4,800 µs of CPU per MB buffered and 146 µs with `O_DIRECT`.
Segments are now written uncached, which more than halved the checkpoint's CPU. The price is that a
backlog read always starts on the device. Blocks of 128 KiB or more are therefore read uncached too:
in three alternating runs that gave 401, 628 and 499 MB/s against 311, 351 and 360 MB/s buffered.

**`O_DIRECT` did not help the WAL.** Overwriting 12 KiB and syncing took 69 µs of CPU buffered and
126 µs direct (512 KiB: 173 and 297 µs), because a recycled file's pages are already cached.

**The small shape is far from its floor.** In a `perf` profile the loop's largest item is the wake-up
(`finish_task_switch`), followed by `LogState.applyBatch`, probably from cache misses: it follows about
eight pointers per batch to reach the producer's history. The sync worker's largest items are the
virtio notification and wake-ups. Fewer syncs per second and a flatter producer table are the next steps.

## Testing

The model test (random mutations, concurrent reads, crashes, I/O errors and power loss at any disk
operation, damage to any file) passed on its first run and on 5,800 further seeds. That proves little
until the test is shown to fail, so eight faults were planted in the code. It caught six within 30
seeds. Removing the directory sync before a checkpoint went unnoticed, so a scenario now cuts the
power at every operation of a checkpoint, and catches it. Removing the directory sync at the start of
recovery is still unnoticed: it only protects the second checkpoint copy.

Review found that a persistent read error failed the same fetch forever without marking the log. It
now counts as damage after four attempts.

## Not done

[backlog-and-rebuild.md](backlog-and-rebuild.md) and [storage-layout.md](storage-layout.md) continue this entry.

- WAL damage that a running broker's checkpoint finds in a frame of small batches halts the broker instead of being repaired online.
- Recovery discards everything after the first damaged WAL frame, although later frames may be intact.
- One worker serves all cold reads, one at a time.
