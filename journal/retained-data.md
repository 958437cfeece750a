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
