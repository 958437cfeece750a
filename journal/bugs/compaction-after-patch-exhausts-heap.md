# After a range repair, compaction exhausted the heap at every start

**Found by** a model-run test of storage.

**Symptom.** Two replicas with 7 million keys and 512 MiB repaired each other. Both then exited with `OutOfMemoryError`, also after a restart.

**Cause.** A patch may hold records that later compacted extents supersede, so `LogCompaction` mapped every key from the patch to the end of those extents, whatever its limits.

**Fix.** Only uncompacted extents add keys, and only up to the limits. The rest of the compacted range is searched for those keys. A patch with too many keys takes several compactions.

**Cost.** Each of these reads the compacted range after the patch.

**Test.** `CompactionIsolationTest.compactsPatchInSeveralPassesWithinKeyLimit`.
