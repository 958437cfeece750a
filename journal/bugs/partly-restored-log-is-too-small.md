# A partly restored log had too small a size

**Found by** a model's review.

**Symptom.** A start-up restored one of two adjacent skipped batches. The rest of their extent then counted as one byte, so `retention.bytes` kept too much.

**Cause.** `ExtentSlicer` stopped measuring at the first unreadable block.

**Fix.** After damage, it sums the segments' index entries. A block that may lie partly outside the slice is left out, because too large a size would delete records early.

**Test.** `ReadOutageTest.keepsSizeOfLogWhoseSkippedBatchesAreRestoredOneByOne`.
