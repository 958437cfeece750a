# The rate of a rebuild

A week of data is about 1.8 TB per broker. Moves copied 50 MiB/s, which is ten hours, and a rebuild had a fixed window of 512 KiB per peer that
[had been tuned on one machine](backlog-and-rebuild.md#rebuilds). Each copied batch was written twice, and cost a WAL entry, an index entry and a replay, although the design's batches have 270 bytes.

## Pace

| Option | Result |
|---|---|
| A higher fixed rate | Not built. It is too high for some disks and too low for the others |
| A factor from 1 to 32 on the old window and rate (ad3a1f38) | Not kept. It could not go below the old pace, and saw only the sender's writes. The receiver of a move leads partitions that the sender does not share |
| One window per peer, from 256 KiB to 4 MiB, that both brokers can shrink | Chosen. It covers the running reads too, which were another 1 MiB, and replaces the default rate of moves |

Every 50 ms, each broker compares its slowest live acknowledgement with the average of that peak while nothing was copied. A baseline that also learned during a copy would follow the copy's own delay upward.
One that never did would hold a copy of hours at its minimum once the daily load rose. So it learns again after twelve delayed samples in a row, when every window has reached its minimum.

Chunks grow with the window, because one partition has one read in flight. A simulated seed found that: with chunks of 128 bytes, a follower of a busy compacted log was overtaken by compaction 53 times in 60 s,
and waited for a new session each time. The change alters that seed's schedule, so its passing proves nothing, and the pause before the new session remains.

## Old data and the WAL

| Option | Result |
|---|---|
| Import whole segments beside the WAL | Not built. The log's end would live in two places, and the WAL position would no longer prove what a disk holds |
| Only the [path of large batches](large-batches.md) | Not enough. It keeps 110 bytes of each batch in the WAL, and takes none below 4 KiB |
| One WAL entry for up to 32 KiB of batches | Chosen. That path takes it like a large batch, so only its header passes the WAL |

Replay sees only a block's first header, so a block must not change producer or transaction state. That holds below a state snapshot, so a long copy now always starts with one.
**Wrong guess: that copies from 1 MiB on were enough.** With 1,500 partitions of 720 kB none qualified, and the checkpoint workers took a quarter of the brokers' CPU time. The threshold is 64 KiB.

## Measurements

These are single runs on eight cores of an overloaded machine, with 512 MiB brokers, before large batches bypassed the WAL. They show that the read from the rebuilt broker alone succeeds, and no rate that the hardware allows.

    bin/quorumlog bench -w dense --rate 20000 --backlog-mib 2500

| | MB/s | Produce p99 before; during (ms) |
|---|---|---|
| Fixed window | 106 | 38; 1,401 |
| Paced, with blocks | 177 | 20; 38 |

The gains of the pace and of the blocks were not measured apart. A rebuilt segment mixes records of different ages, so retention will rewrite more of them than of the leader's; that was not measured either.

## On a quiet machine

[The figures](../docs/performance.md#rebuilding-a-broker) are from a build without the backlog's read and the restart, which only precede the rebuild. The benchmark had rebuilt from a page cache that this read had just filled, and now evicts it.
The host may still cache the virtual disk. The tiered runs had a task interval of 1 s.

| Three seconds of the rebuild | 5.7 GB | 11 GB |
|---|---|---|
| Disk reads; writes, MB/s | 686; 801 | 223; 351 |
| The busiest event loop | 46% | 38% |
| Idle CPU time | 80% | 79% |

So CPU time limits neither. On the idle disk, `dd` wrote 3 GB of zeros at 1.8 GB/s and read them at 2.8 GB/s.

**What stands in the way is not identified.** The larger run had just written 33 GB to the shared disk, and its live p99 was 520 ms before the rebuild began, so the disk was probably still slow.
Either slow reads or the pace, which shrinks the window while live writes are delayed, would then explain 250 MB/s. Telling them apart needs a longer warm-up, the disk's latency during the rebuild, and its sustained rate for random data. None was measured.
