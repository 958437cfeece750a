# Compaction expanded a batch until all replicas halted

**Found by** a model-run test of clients.

**Symptom.** After `cleanup.policy=compact` was set, a stored Zstandard batch of 1 or 2 MB grew to 28 or 62 MB. Brokers with 512 MiB could not serve the first, and halted on the second.

**Cause.** The producer had used a longer window than the cleaner does. The limit that accounts for that applies only to batches that arrive while their topic is compacted.

**Fix.** `RecordEncoder` stops at an eighth of the heap, or the original size if that is more. It then tries again with the longest window that the broker accepts, or the largest LZ4 blocks.

Still open: if that fails too, as for a window that only a broker with more memory accepts, the log is compacted only up to that batch until the heap is larger. Copying the batch unchanged was
rejected: later compactions would no longer know that its records are superseded, and would remove their tombstones.
Splitting it was considered and not built: without the long window the parts are together as large as the batch that was refused, and repairs and retries rely on replicas having equal batch boundaries.
Encoding with the batch's own window would double the native memory that decoding it takes, on the broker that has too little.

**Cost.** Such a batch is encoded twice. `storage` now compiles against zstd-jni, which was already on the class path.

**Test.** `CompactionExpansionTest`, whose last case is expected to fail.
