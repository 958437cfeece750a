# Large batches

## Problem

With 1 kB records in large batches, three brokers carried less than half of Kafka's bytes, at three times its median latency, and left most cores idle.

## First changes

| Change | Reason |
|---|---|
| A full batch [skips the tick](tick-under-pressure.md) | Waiting does not make it larger |
| `FrameAssembler` joins a large frame on the network thread | The loop took each read of 32 KiB as a task, and copied it. A frame that is incomplete after 20 ms goes to the loop as it is, so timeouts and admission work as before |
| A link's frame is sized from the previous one | In a profile, growing the buffer cost as much as filling it |
| The cache grows to 512 MiB for bytes younger than 4 s | At 600 MB/s, 64 MiB last a tenth of a second |
| A checkpoint copies large batches from that cache | It read each sector back and verified it. The worker checks after its copy that the chunk was not reused, so a slow checkpoint pins no memory |

They were measured only together, against 6260601d: `dense` with 120 partitions and 40 MB of retention each, on tmpfs, on 32 AMD EPYC cores shared with the clients.
Each cell has the lean driver's produce p50 and p99 in ms, for three alternating runs with steps of 3 s. A dash means that the step was not sustained.

| Offered | Before | After |
|---|---|---|
| 300 MB/s | -, 49 and 94, 47 and 97 | 11 and 40, 10 and 30, 10 and 26 |
| 600 MB/s | -, 121 and 2,703 at 94% of the rate, 92 and 416 | -, 30 and 81, 24 and 66 |
| 900 MB/s | None sustained | None sustained |

At 300 MB/s all nodes took 6.8 to 7.0 cores instead of 4.0 to 4.1, because smaller groups of batches share each sync and frame.

**Wrong guess: that the loop was the limit.** The peak did not move. Above it, the loop takes under half a core, and the busiest thread writes segments, at 0.6 to 0.7 core per broker.
In a profile on another machine, nearly all of that thread's time was in `pwrite`. Goodput then falls to about two thirds of the peak or less, and a checkpoint also copies megabytes of uncommitted batches to its tail file.

## Writing once

[The format](../docs/development/storage-format.md#open-segments) keeps WAL positions, the logs' indexes, extents and the segment's index as they were. Only the location of a position has a second form.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Which batches | 32 KiB of one partition in one group commit, in batches from 4 KiB | A size per batch: with 12 producers and 108 partitions, batches have 3 to 30 KB until latency rises. Groups grow under pressure, so a lightly loaded broker keeps its sorted segments |
| Order of the two syncs | The segment, then the WAL | In parallel: a flipped bit in the last batch would look like a torn write, and an acknowledged record would vanish silently |
| Batches that are uncommitted at the checkpoint's position | Wait up to 250 ms, and pass the later high watermarks to the checkpoint | Copying them to the tail file writes them three times, and most under overload. Keeping committed batches in the tail would change what the cleaner and repairs may assume |
| The file's name | A second range of numbers, from 2^30 | A rename at the checkpoint would break the previous checkpoint's WAL and running reads |
| Parallel writes | Up to four stripes of one file, on reused files | A file per stripe needs a segment class and a sync for each |
| Blocks | One per batch | Larger blocks need CRCs to be combined, to save 56 bytes |

Completing a file is only an optimization: every checkpoint can copy instead, and those of recovery always do.

The model test found at once that the recovered high watermark can exceed the one at the recovered WAL position. That is intended, so its bound is now the last batch that was ever committed.
`SegmentClassTest` found that files kept for reuse delayed the removal of deleted records on an idle broker, so they are kept only under heavy load.

**The cost is in replays.** A partition's blocks are as large as its share of a group commit. Eight consumers read a cold backlog of 64 KB batches at 1,530 instead of 2,550 MB/s, and at 2,140 with more readers (one run each, on a shared machine).

## Bytes off the event loop

| Change | Evidence, from profiles on a shared machine |
|---|---|
| Links and Fetch responses refer to the cache's chunks. At most half of the chunks can be held that way, and then they copy again | The loop copied each led byte three more times |
| A link with frames of 128 KiB gets its own thread, which computes and verifies the frames' checksums. Large requests also move their sockets | Reading, joining and verifying frames were 23% of the loop |
| The cleaner tolerates a minute of dead bytes while writes exceed its own rate | Rewrites were 46% of the checkpoint thread, and their output expired within seconds |
| A checkpoint that needs several windows copies small batches from the cache | Reading and verifying the WAL again were a third of that thread |
| The loop spends at most a tenth of its time on decompression | With zstd in batches of a few KB, that took 3.7 s of the loop per GB, because each request stayed below the inline limit |
| TLS records reuse their heap buffers | Zeroing them was 10% of a link's thread |
| Up to 50 ms of the disk's rate may be unsynced | 32 MiB are 13 ms at 2.5 GB/s, and later batches wait as heap copies |

The one copy into the cache stays. Retaining the received frames instead would let a few bytes pin a megabyte, and direct I/O needs an aligned copy anyway.

**Wrong guess: that `pwrite` on tmpfs is slow.** `dd` needs 0.48 s per GB for new pages and 0.25 for overwritten ones, but the profile showed 2 s. A fresh virtual machine's first access to a page faults in the host, at up to 10 s per GB,
and an overloaded broker keeps growing into such pages. Reused files avoid both costs.

## Measurements

All have three brokers that each store every byte, and are **one run each**. "Closed loop" is a generator that resends prebuilt 64 KiB batches, with 31 MB in flight, to 120 partitions with one group. Kafka 4.4 is tuned and does not sync.

| On 32 quiet AMD EPYC cores | Before | After | Kafka |
|---|---|---|---|
| `dense` with 120 partitions on tmpfs: highest goodput, MB/s | 662, on memory that had been touched | No valid run; 206 on untouched memory | 1,294 |
| Closed loop on tmpfs: MB/s; p99 in ms | | 1,579; 35 | |
| Closed loop on the disk: MB/s; bytes written per stored byte | | 168; 1.02 | 348; 1.00 |
| 300,000 keyed records/s of 200 bytes on 1,500 partitions: stock p50 and p99 in ms; brokers' cores | | 11 and 24; 4.9 | 185 and 483; 20.1, and it shed records |

| On 8 cores of an overloaded machine, closed loop | Without the bypass | With it | Kafka |
|---|---|---|---|
| The disk, with 5 MB of retention: MB/s; bytes written per stored byte | 167; 2.28 | 455; 1.01 | |
| tmpfs, brokers with 512 MiB: MB/s | | 537 | |
| tmpfs, TLS everywhere: brokers' CPU-seconds per produced GB | | 13 to 17 | 38 |

**What remains is that one thread at a time can add blocks to a file.** On tmpfs the other stripes spin on its lock, which took 1.8 cores. Where new pages or blocks are slow, as in a fresh virtual machine, a broker
grows by about 200 MB/s until retention supplies files to reuse. Kafka's many files avoid that. Several files per class, or `fallocate` on a disk, are the next step.

## With and without the bypass

The bulk load on tmpfs at 75bcdf75, with `log.wal.bypass.bytes` at its default and out of reach, alternating on 32 quiet cores whose memory had been touched. Steps had 3 s. Cells are MB/s of both drivers, with the lean driver's p50 and p99 in ms.

| Offered | Without | With |
|---|---|---|
| 300 | 10 and 18, 10 and 21, 9 and 18 | 10 and 21, 9 and 18 |
| 800 | 39 and 86, 49 and 98, 34 and 86 | 50 and 105, 43 and 80 |
| 1,300 | 644, 605, 687 MB/s | 1,185, 1,172 MB/s, with a p99 of 4 s |
| 1,800 | | 1,210, 1,140 MB/s |

Writing once raises the goodput under overload from about 650 to about 1,200 MB/s, and holds it. The first run with it reached the step of 2,300 and then the script's timeout of 70 s, as did all three runs of Kafka, so those have no figures.
Commit 7eb20f38 divides a class among four files. It is unmeasured, lacks a level gate, and is not in the product.

## Looking for the limit at 1.5 GB/s

`bench bulk` is now the closed-loop generator. All figures are **single runs** of 4 to 12 s on four machines with 32 AMD EPYC cores, A to D. The hosts of C and D were contended: virtual CPUs waited for up to 570 s in a run of 80 s.
A and B ran 0.7.0's data path unless a row says otherwise, with 16 requests in flight per broker. C and D ran f900aad8 with 24. Kafka had four fetchers, eight network threads and automatic socket buffers.

### On tmpfs

| Variant | Machine | MB/s | Brokers' CPU-s/GB |
|---|---|---|---|
| Before; Kafka | A | 1,473; 1,520 | 8.2; 12.6 |
| Before | B | 1,451 | 8.5 |
| Huge pages for `malloc` (not kept) | B | 1,475 | 8.2 |
| That, and sockets read straight into the frame (kept) | B | 1,522 | 7.9 |
| That with 40 requests in flight | B | 1,500 | 7.9 |
| f900aad8, alternating with the next row | C | 800, 1,128, 1,450 | 10.7, 9.0, 8.6 |
| Kafka, whose last run alone was undisturbed | C | 1,129, 1,449, 1,855 | 13.8, 12.6, 11.6 |
| f900aad8; Kafka | D | 581; 650 | 14.0; 16.7 |
| A growing link window; the fixed one | C, D | 1,450; 1,537, and 499; 765 | |
| With the clients' segment limit of 16,000 bytes; without | C, D | 1,128; 1,219, and 581; 499 | |

**Wrong guess: that the link's window was the limit.** More requests only raised the latency, no thread was saturated, and 8 MiB per round trip of 16 ms is the measured rate. Commit 0edf7fe6 lets the window grow to what
the follower acknowledges in 40 ms. It lost both noisy comparisons and weakens the bound on a follower's memory, so 1b704605 reverts it.

Huge pages for `malloc` (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:glibc.malloc.mmap_threshold=33554432`) gained little. On a virtual machine whose host had taken
free pages back, faulting them in was 39% of the loop's time while the cache grew.

**Twice Kafka's rate is missed.** At 7.9 CPU-s/GB, 3 GB/s would take 24 of the 32 virtual cores before the clients. Which stage stops at 1.5 GB/s is not proven. The candidates:

| Stage | At 1.5 GB/s | Next step |
|---|---|---|
| The loop | 0.75 core: 36% batch checksums and 21% the copy into the cache | Verify batches on the sockets' threads |
| The sync worker and its stripes | 1.2 cores, over a quarter of it spinning on the file's lock | 7eb20f38, still unmeasured. On a busy machine, four threads in C overwrote one file at 2,860 MB/s and four files at 6,290 |
| Two link threads | 0.6 core each, 23% of it frame checksums | Derive a frame's checksum from those of its batches |

### On the disk

A C program used the same pattern: three files, four direct writes of 512 KiB at a time, and after each 8 MiB a sync and a synced page of another file. Three brokers share the device, so their limit is a third of its rate.

| Machine | That pattern, MB/s | Without syncs | Quorumlog |
|---|---|---|---|
| A, 2 GB | 1,861 and 2,260; 2,102 overwriting; 1,863 after `fallocate`; 1,732 after `ftruncate` | 1,843 and 2,119 | 452, and 371 with retention |
| B, 12 GB | 1,055 | 674, and 949 from huge pages, at random offsets | 541. In the next 80 s, with huge pages: 161, 148 with stripes of 2 MiB, and 233 with retention |
| D, 1.5 s before and after | 1,390 and 1,659 | 2,825 from huge pages | 118 |

So the write pattern is near the ideal one on A, and preallocation gains nothing there. The brokers reached 60 to 73% of it, against a target of 80%. B's rate fell to a third after about 35 GB, probably because its host throttled
the device, which would also explain the earlier 168 MB/s. The device was not measured at that moment. Overlapping a group's writes with the previous group's syncs was not built.
Kafka gave 19 MB/s on A and 43 on D, at 100 to 180 CPU-s/GB. That was not diagnosed, so neither counts.

### One default producer

Beside `quarter`, one stock producer got 38 MB/s into one partition on B, and 14 on D. Five batches of 16 KB are in flight, so the target of 50 needs a round trip of 1.6 ms instead of 2.1.
A write waits for the follower's running sync and then for its own. Overlapping them would break the rule on which recovery depends, that a frame is synced before the next is written, and was not tried.

## Details of the rules in 0.9.0

**When the WAL is bypassed.** If a group commit has `log.wal.bypass.bytes` of one partition, in batches of at least an eighth of that, and four times as much of one class,
they are appended to that class's **open segment**, whose number is at least 2^30.

**Closing an open segment.** A checkpoint closes the open segments, and waits up to 250 ms for their batches to be committed. It then appends the class's other batches and the index, in which each referenced batch is a block.
A partition's blocks are therefore not adjacent. If under three quarters of a file's batches are committed and of one class, or during recovery, the checkpoint copies them instead.
Under heavy load an obsolete file of this kind waits 30 s to be renamed and overwritten.
