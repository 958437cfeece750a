# Compaction, merges and replays at scale

Real-process figures are single runs of one broker with `-Xmx512m`, on a machine that other work loaded beyond its cores. "Before" is 0d59a36.
Each regression test named here failed on the code before its change, with the figure given.

## Compaction needed a second copy of the partition

A partition of 1.3 GB on a 2.5 GiB disk never finished a compaction, because the result replaced the input only at the end.

Any prefix of the copy is a valid log: a record goes only if a later committed one has its key, and a tombstone only after the earlier
records of its key, which precede it. So each 64 MiB of input now takes effect alone. That needed two more changes:

- Cleaner jobs of different kinds take turns, or the replaced segments would be freed only after the compaction.
- Compacted segments are no longer merged. Half-way through a pass, a partition's low offsets are in newer segments than its high ones, and a
  merge of two such neighbors would break the order that reads rely on. Their number is bounded by the compacted partitions and their size.

That alone would not have served this disk: with `min.cleanable.dirty.ratio=0.5` the compaction is due at 2.6 GB. The ratio is now at most
the free space divided by the store's size.

`CompactionScaleTest` (simulated disk, a hundredth of the size) measured 13.7 MB of extra space for a log of 13 MB before, and bounds it
to 2 MiB. Its first version failed by 2% with the new code: freeing a file takes several tasks on the worker, each behind a step, and steps
were an eighth of a segment. They are now a sixteenth.

On a 2.5 GiB tmpfs, 1.3 million keys of 1 kB were written and then updated at 20 MB/s. Before, writes were refused for 6 s after 65 s, and again from
about 95 s until the client gave up after 30 s of errors. After, none was refused in 165 s, and segments peaked at 1,925 MB. That is close
to the reserve, so a faster writer would still be refused for moments.

## Compaction fell behind

One pass of 700,000 keys per 30 s cannot follow 50,000 updates/s. Four limits were in the way:

| Limit | Change |
|---|---|
| One request per retention sweep | The policy is evaluated after every checkpoint |
| 700,000 keys at 24 bytes, in a table that doubles | 16 bytes in 256 tables that grow by a quarter, up to a tenth of the heap |
| 64 MiB/s, although a pass reads each new byte twice and the prefix once | Three times the appended bytes are not throttled |
| One uncached write per page of output, and a stream per uncompressed batch | Writes of a whole buffer, and parsing in place |

Their gains were not measured separately. With 200,000 updates/s to 2 million keys of 100 bytes for 120 s:

| | Segments at 30, 60, 90 and 120 s | Peak | Cores of the checkpoint worker |
|---|---|---|---|
| Before | 535, 1,380, 2,209, 2,718 MB | 2,783 MB, growing | 0.13 |
| After | 533, 498, 511, 591 MB | 627 MB | 0.6 |

A consumer then found every key's latest offset. One core therefore limits a broker to roughly 350,000 compacted records/s here. Skipping the
second hash of each new record, with a bit set of superseded offsets, is the next step.

`max.compaction.lag.ms=100` took 101 s, because a record waited for a checkpoint, a sweep and another checkpoint. An overdue record now
requests both checkpoints, and the sweep follows the shortest lag, down to 1 s. `CompactionScenarioTest` requires 6 s (simulated).

## Merges wrote each byte up to 5.2 times

Above `log.segment.merge.threshold`, merges held the segment count at any price. But the WAL and the first segment already cost
2.1 to 2.9 bytes per byte, so even merging everything once exceeds 3, and a count that is bounded cannot be had.

| Option | Result |
|---|---|
| Never merge | Not built. A nearly idle broker adds a tiny file per minute. |
| Merge once, 8 to 1 | Not built: over 3. |
| Merge only with what a ratio of 2.6 leaves | Built, with 32 MiB per hour exempt for idle brokers. |

With the threshold at 8 and 1.4 GB stored, the ratio fell from 3.13 to 2.48; the old one grows with the data. `SegmentCleanerTest` measured
3.8 before (simulated). Its old assertion, at most 16 segments whatever they cost, now holds only for tiny ones. The price is more files: up to 30,000
per terabyte. So start-up lists the directory instead of opening each, and a rewrite is selected only after segments have changed. A
store of that size was not run.

## A replay of sparse partitions read the same pages again and again

Each batch of 100 bytes cost a 4 KiB page, plus 14 KiB index pages from a cache that every checkpoint emptied. Its neighbors in that page belong to
the other sparse partitions. Small partitions are now written together, and index pages and small blocks share a cache of pages.

| Replay of 1,500 partitions | Before | After |
|---|---|---|
| 5.7 MB beside 1.4 GB of other records, bytes from the device per byte | 9.5 | 1.4 |
| `SparseReplayTest` with 30 checkpoints (simulated) | 36 | under 3 |

The real run did not reproduce the 300 of the original report, whose store was not available. One sparse partition that is read alone still costs a page
and an index search per segment. Avoiding that needs a separate, frequently merged class of segments for small blocks, which was not built.
