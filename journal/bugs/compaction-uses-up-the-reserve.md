# Compaction of many partitions used up the disk reserve

**Found by:** a model-run test of storage.

**Symptom:** Compacting 2.5 GB in 32 partitions took 884 MiB. The cleaner then stopped, and the broker refused all writes.

**Cause:** Each compaction freed 1/32 of every shared segment. Rewrites skipped the inputs of the running compaction, and compaction never waited for
them.

**Fix:** The cleaner counts what it has written and not yet freed. Above `log.segment.bytes`, rewrites include the compaction's inputs. Above a third
of the space over the reserve, compaction waits, and any dead block justifies a rewrite. A rewrite prefers an output that stays out of the reserve,
and joins segments only within half of the space above it. Without that limit, writes were still refused for a second. A
fixed limit was rejected: it would copy the whole store once for each `log.segment.bytes` that is compacted.

**Cost:** With little free space, such a compaction copies the store several times, and can exceed `max.compaction.lag.ms`. With ample space, replaced
batches wait for the usual thresholds of a rewrite.

**Test:** `CompactionScaleTest.keepsReserveWhilePartitionsThatShareSegmentsAreCompacted`.

**A fault of this fix:** While any removed segment awaited its checkpoint, no rewrite could enter the reserve, and a small one started no early checkpoint. So the cleaner
stood still for `log.checkpoint.interval.ms` again and again. A blocked compaction now requests that checkpoint (`CompactionScaleTest.doesNotWaitForCheckpointIntervalWhileSpaceIsShort`).

**Full-size segments.** The rewrite of one segment must fit beside the compaction's own output. With 2.5 GB in 32 partitions and 400 MiB above the reserve, on an overloaded machine, release 0.6.0 wrote segments of at most 128 MiB and
took 295 MiB, in one run. The first version that wrote large batches once had segments above 240 MiB, and two runs took 424 and 446 MiB and refused writes for 22 s.
Merges also make segments of that size.

**A failed fix:** pausing compaction early enough to leave one full segment above the reserve. That test still took 3.7 MB of its 2.6 MB (simulated). Compaction overshoots any limit by one output segment, and had grown to 1 MB although the limit was 0.2 MB.
A second rewrite also started inside the reserve, while the first one's input awaited its checkpoint.

**The fix of that:** with at most four segments of space above the reserve, the cleaner computes how much compaction may add while the copy of the largest segment, or of the running rewrite, still fits. Compaction pauses at half of that,
and ends each output segment at a quarter, which bounds the overshoot. Removed segments count only once a checkpoint has freed them. A first version counted them at once, and ignored compaction's open segment: it took 3.5 MB.
`keepsReserveWhileSegmentsOfTheFullSizeAreCompacted` now passes.

Its cost is more copying in that range. If the space above the reserve is less than the live bytes of the largest segment and a sixteenth more, a rewrite of that segment still enters the reserve, because nothing else would free it.

**The refusals in that case** came from counting the cleaner's working space as used, although the reserve exists for it. `DiskSpaceMonitor` now counts as free what the running jobs and the next checkpoint will return, up to half of the reserve.
That alone failed with 1 MiB above a reserve of 5 MiB: a second rewrite started while the first one's input awaited its checkpoint, and the cleaner took 3.9 MB. It now waits unless writes are refused anyway, and compaction's limit includes that half.
The test is `acceptsProducersWhileRewriteUsesReserve`. The cost is that a broker can accept producers with only half of the reserve free, and the writes in progress then take more. With a reserve of 64 MiB and segments of 32 MiB, a later model-run test saw the free space fall to between 10 and 48 MiB in five runs, against 23 to 63 MiB before, and no failed write. Refusals under its sustained compaction were as frequent as before. A `log.segment.bytes` above half of the reserve can still cause refusals, as can less than about a 16th of a segment above it.
