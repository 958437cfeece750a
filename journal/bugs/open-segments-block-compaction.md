# Open segments took the space that compaction needed

**Symptom.** With 400 MiB above `log.disk.min.free.bytes`, a compacted topic with large batches refused producers for 22 s. Nothing was lost, and no release had it.

**Cause.** Batches in open segments counted half toward a checkpoint, so segments grew to 256 MiB instead of 128, and one rewrite exceeded the free space. Obsolete segments also waited 30 s for reuse, however tight the disk was.

**Fix.** Those batches count in full, and segments are kept for reuse only with 64 checkpoints of free space.

**Tests.** `OpenSegmentTest.limitsOpenSegmentsLikeCopiedOnes` and `keepsNoObsoleteSegmentOnATightDisk`.
