# A segment rewrite extended a damaged block to its neighbors

**Found by:** a model-run test of storage.

**Symptom:** With one wrong byte per replica, in different records, a rewrite left 0 of 31 records readable on any replica, and reported nothing.

**Cause:** `SegmentWriter` joined the placeholder of a damaged block with the adjacent blocks, and gave the result a wrong checksum. A checkpoint did
the same with a batch that it could not read. The rewrite did not mark the log.

**Fix:** Damaged bytes always get a block of their own, and a batch that is copied in pieces starts one. The rewrite marks the log, unless a patch has
replaced the block.

**Cost:** None.

**Test:** `DamageIsolationTest.rewriteKeepsNeighborsOfDamagedBlockAndReportsIt` and `checkpointKeepsNeighborsOfDamagedBatch`.
