# The CPU cost of syncs and checkpoints

Six brokers share four cores. A profile of such a machine showed 0.16 cores in the WAL's sync threads and 0.25 in the checkpoint threads, beside
1.14 in the event loops. All figures below are from a 32-core VM (Linux 7.3, ext4 on virtio) that other work loaded beyond its cores, so only
those that were taken in turns are comparable.

## A sync

A C program overwrote preallocated files, one per variant, in turns. These are the medians of 900 syncs, in µs of CPU time.

| Variant | File was filled in writes of | 4 KiB | 32 KiB |
|---|---|---|---|
| `write`, `fdatasync` (before) | 256 KiB | 141 | 135 |
| The same (after) | 16 KiB | 124 | 122 |
| The same | 4 KiB | 121 | 136 |
| One `O_DSYNC` write | 4 KiB | 122 | 135 |
| `O_DIRECT` write, `fdatasync` | | 124 | 124 |
| One `O_DIRECT`, `O_DSYNC` write | | 116 | 115 |

**Wrong guess: that one system call would be much cheaper than two.** The disk has no FUA, so every variant waits for a write and then for a flush, and those two
wake-ups are the cost. Direct I/O saves 6% over the best buffered variant, and each checkpoint would then read its 32 MiB of WAL from the device up to nine
times. It was not built.

What the page cache does cost comes from large folios, whose every block a sync visits. New WAL files are now filled in writes of about one frame. In the
store itself that gain was within the noise: 171 and 181 µs per batch before and 170 and 177 after, with 1,000 batches/s. The kernel also counts a whole
folio as written, which made `/proc/PID/io` report 96 KB for each sync of 9 KB.

So only fewer syncs help much. Submitting them from the event loop through io_uring would save the two hand-offs, and was not tried.

## A checkpoint

With 1,500 logs and batches of 270 bytes, `perf` put 52% of the thread in `LogState.applyBatch`. Consecutive WAL entries belong to different logs, so
each of its dozen pointers misses the cache. The test wrote checkpoints of 96,000 batches from four producers per log to a tmpfs, in alternating processes. Each figure is
the median of 15 checkpoints, in ns of CPU time per batch.

| Change | Three runs | Kept |
|---|---|---|
| Before | 4,777; 4,755; 4,895 | |
| `BatchMover` sorts arrays instead of objects | 4,733; 4,947; 5,195 | Yes: no gain, but no object per batch |
| That, and a window of 16 MiB, so the WAL is read 2 times instead of 7 | 5,625; 3,816; 4,037 | |
| That sort, `EntryReplay` applies batches log by log, and a short path drops a producer's oldest batch | 3,765; 3,701; 3,429 | Yes: 22 to 30% less |
| All of them | 3,573; 3,513; 3,188, against 4,190; 4,358; 4,897 | No: the window adds nothing measurable for 12 MiB |

Retention is not a large part. With `retention.ms=120000`, 1,500 led partitions and 5,400 batches/s (the client reached no more), the searches for expired records took 0.009
cores, and checkpoints with the cleaner 0.015, before these changes.

A lower priority for the checkpoint thread was considered and not tried: a thread that waits for a core also delays every garbage collection's safepoint.

## Details of the rules in 0.9.0

**WAL files.** A WAL file is renamed and overwritten once a checkpoint has passed it; up to 34 wait for that by default, but only one on a nearly full disk, which is deleted if a write finds no space.
