# Cost that does not follow the retained data

## The heap of a replica

A 512 MiB broker with 30,000 replicas [ran out of heap](bugs/extents-exhaust-heap.md) after 26 checkpoints. The table has the live heap after a full collection, from a class
histogram of one 2 GiB broker with 20,000 unreplicated partitions, each of which got one record per checkpoint.

| State, before the change | Heap | Checkpoint file |
|---|---|---|
| No user partitions | 10.0 MB | |
| Empty partitions | 42.3 MB | |
| One checkpoint | 52.4 MB | 1.1 MB |
| 20 checkpoints | 80.3 MB, of which 18.8 MB are extents | 5.5 MB |

So a replica with one record already took 2,100 bytes against a charge of 2,000, and 64 extents would add 3,300.

| Option | Result |
|---|---|
| Charge 64 extents | Not built. A replica would cost 6 kB, although most logs gain nothing from them |
| Page extents from an index file | Not built. Retention, compaction and size estimates read them on the event loop, so each would need asynchronous I/O. The segments' indexes on disk already locate every block, and an extent only narrows that search |
| One budget for the store, divided by size | Chosen. The heap follows the log count alone, and large logs keep their 64 |

With three replicas, a replica took 2,280 bytes after one checkpoint. Its six extents, their share of the common ones and a quarter for compaction bring that to about 2,800, so it is charged 3,000.

Dividing by size alone would give the small logs of a small store four extents while most of the budget is unused, so half is divided equally.

## Slow partitions and mixed lifetimes

Replaying one slow partition read 130 times its bytes, because it had a small block in every segment, and each cost an index search and a page. Merging whole segments to
join those blocks copies all the bulk data beside them. Likewise, a topic with short retention left holes in shared segments, and freeing them copied every other topic.

| Option | Result |
|---|---|
| Copy fragmented logs, as compaction does | Not built. It leaves dead blocks and index entries in every bulk segment, and its extents cannot be merged |
| Let an extent span several classes | Not built. Every reader would have to merge block streams by offset |
| One class per segment and per extent | Chosen. Within a class, searches and merges are unchanged, and a wrong class costs only speed |

- Extents of different classes cannot be merged, so a log near a threshold could use up its budget. Density changes only after four checkpoints, between thresholds a factor of four apart,
  and changes stop at a quarter of the log's extents.
- A log that leaves a class and returns has two extents in one merged segment. A rewrite joined their blocks, so a search by time could answer from the later extent.
  Blocks now end at every offset gap (`findsTimestampInExtentBetweenTwoOfOneSegment`).
- A rewrite held the index entries of all its inputs, which for 16 segments of 30,000 sparse partitions is about 70 MB by calculation. `LiveBlockMerge` reads them as it goes.
- Under light load the WAL's padding alone exceeds the limit on write amplification, so no merge would run where it is needed most. Merges now always get an eighth of what checkpoints write.
- Each raised start offset made the cleaner read the indexes of all segments in the log's first extent, a fixed share of the store. It now stops at the log's first live block.

### Measurements

These are single runs of one real broker on a shared machine, so only the byte counts compare. In each round, 300 partitions got a batch of 170 bytes and one got 300 kB, with a
checkpoint as soon as possible. One slow partition was then replayed after a restart. Each row includes those above it.

| Bytes read per byte served | 200 rounds | 2,000 rounds |
|---|---|---|
| Before | 414 | 426 |
| Segment classes | 21 | 23 |
| Sparse merges get the write credit first | 37 | 8.0 |
| No read-ahead until a second partition reads the file | 4.2 | 2.9 |

**Wrong guess: that the classes would be enough.** A simulated test gave 3.8 with them alone. On the real broker, merges of the small dense segments were cheaper per removed
file and took the credit. The row after that is worse for 200 rounds, where a few unmerged segments decide, at about 90 kB each. Of those, 64 KiB were read ahead for neighbors that nobody asked for.

With 600 MB of which half expired after 5 s, the broker wrote 2.85 bytes per byte before and 2.41 with classes, and its segments held 1.11 and 1.00 times the live data.

## Checkpoints were first bounded, not incremental

| In the same runs | 200 rounds | 2,000 rounds |
|---|---|---|
| Live heap | 14.0 MB | 14.4 MB |
| Checkpoint file | 269 kB | 300 kB |
| CPU of a restart | 4.2 s | 4.6 s |

The old code had the same ratios here, because each log had reached its 64 extents after 200 rounds. What the budget changes is the level: 20,000 logs have at most 153,000 extents instead of 1.28 million.

Moving the extents to a file that only some checkpoints rewrite was designed and not built. By calculation, 1,500 logs have 750 kB of extents, so both copies cost 5% of a 32 MiB checkpoint, and the file would
save about three of those points. It would add two files whose loss discards every log, and a second list of extents in the heap.

## Incremental checkpoints

That calculation left out the segments: 30,000 to 60,000 of them at 1.8 TB add about 1 MB to each copy.

| Option | Result |
|---|---|
| Each checkpoint holds its difference from a base file | Not built. The difference grows until the next base, so the mean cost follows the square root of the base's size |
| Append differences to the checkpoint file | Not built. A torn last record and a damaged one look alike |
| Append them to a manifest, whose size and checksum the checkpoint holds | Chosen. The rename stays the only commit, and the writer keeps only references to the previous immutable lists. It costs two syncs, so a small store has no manifest |

One real 512 MiB broker got 4 kB records in 1,200 skewed partitions and 100-byte ones in 300 slow partitions, with a checkpoint for about every 32 MB. Each figure is one run on an overloaded machine, so only sizes compare.
A restart follows SIGKILL and the eviction of the page cache, and has the range of three.

| | 2.1 GB | 5.4 GB | 21 GB |
|---|---|---|---|
| Bytes per checkpoint and copy, before | 735 kB | 821 kB | 837 kB |
| With the manifest, its replacements included | 223 kB | 222 kB | 215 kB |
| Live heap, before; after | 18.0; 17.9 MB | 19.0; 18.5 MB | 19.1; 19.1 MB |
| Restart, before | 0.7-1.0 s | 0.5-0.7 s | 0.8-1.4 s |
| Restart, after | 0.9-1.2 s | 1.3 s | 0.9-1.0 s |

Extrapolated to 1.8 TB, a checkpoint stays near 220 kB instead of 2 MB, and the segment lists add about 3 MB of heap. Restarts may have become slower: a manifest can hold twice the entries, which a cold JVM decodes.

**Still proportional to the data:** the segment list in the heap, the directory listings of a start, one background read of all segment indexes after it, which is 0.2% of the data, and a log's aborted transactions.

## Slow partitions beside moderate ones

**Wrong guess: that two densities were enough.** The earlier runs had only slow partitions and one bulk partition. In the run above, replaying a slow partition read 24 to 178 times its bytes, for the second and third partitions that one process read.
Most of the 1,200 other logs were sparse too, so that class held much of the data, and its merges had neither the credit nor the time. Logs with less than 1 KiB per checkpoint now have a class of their own.
In `SegmentClassTest` with 25 moderate logs (simulated), the ratio fell from 9.3 to below 4.
With that class, the real broker read 10-13 times the bytes of 70 records at 2.1 GB, where a few unmerged segments decide, 2.3-2.5 times at 5.4 GB, and 2.0-2.3 times at 21 GB.
These are three partitions, each read first after a restart and once the cleaner was idle, so the method differs from that of the earlier figures. That run's restarts took 0.5 to 1.5 s.

## Details of the rules in 0.9.0

**Sparse logs.** A log becomes **sparse** after four checkpoints with less than 16 KiB of it, and dense after four with 64 KiB or one with 1 MiB. For **very sparse**, these sizes are 1, 4 and 64 KiB. It keeps its class while changes of class take a quarter of its extents.

**The manifest.** From level 7 on, a store with more than one segment or extent per 8 KiB of `log.checkpoint.bytes` keeps them in a **manifest** instead.

**Extents.** A read finds the extent in memory, then the
segment and the block by binary search in the on-disk indexes. A store has at most six extents per log plus 32,768, and a quarter more for compacted ranges.
Each log gets four; half of the rest is divided equally and half by size, up to `log.index.max.extents`.
