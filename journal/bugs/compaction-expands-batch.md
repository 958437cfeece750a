# Compaction expanded a batch until all replicas halted

**Found by** a model-run test of clients.

**Symptom.** After `cleanup.policy=compact` was set, a stored Zstandard batch of 1 or 2 MB grew to 28 or 62 MB. Brokers with 512 MiB could not serve the first, and halted on the second.

**Cause.** The producer had used a longer window than the cleaner does. The limit that accounts for that applies only to batches that arrive while their topic is compacted.

**Fix.** `RecordEncoder` stops at an eighth of the heap, or the original size if that is more. It then tries again with the longest window that the broker accepts, or the largest LZ4 blocks.

A window that only a broker with more memory accepts still stopped the log's compaction, as a model-run review found. A third attempt now uses the batch's own window. That would double the native memory that decoding takes,
on the broker that has too little, so the records first go to a `ScratchFile`, and the decoder is closed before the encoder starts.

If that fails too, or the records exceed half of the disk space above the reserve, the log is compacted only up to that batch until either is larger. Copying the batch unchanged was
rejected: later compactions would no longer know that its records are superseded, and would remove their tombstones.
Splitting it was considered and not built: without the long window the parts are together as large as the batch that was refused, and repairs and retries rely on replicas having equal batch boundaries.

**Unequal heaps.** A model-run test let a broker with 4 GiB compact a batch of 954 kB to 24.7 MB, within its own limit. A broker with 512 MiB copied that log and could not serve it. The first attempt now stops at twice the original size, or 1 MiB if that is more.
The second uses the batch's own window, from 8 MiB up to the accepted one, since a smaller broker must decode it too. Keeping both results to choose the smaller was rejected, because it doubles the memory. Batches that were expanded earlier stay so.

**Still open.** While the records do not fit the disk, each attempt fills the scratch file and discards it: a model-run test saw 150 MiB at each check interval. No fix was tried. Summing the retained sizes before the write should avoid it.
`writesNoScratchFileAgainWhileFreeSpaceIsUnchanged` is expected to fail.

**Cost.** Such a batch is encoded up to three times, and then written to disk once uncompressed. `storage` now compiles against zstd-jni, which was already on the class path.

**Test.** `CompactionExpansionTest`.
