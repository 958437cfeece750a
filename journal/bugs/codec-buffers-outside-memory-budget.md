# Codec buffers were not bounded by the memory of the broker

**Found by** reading the code, after a lead of a model-run stress test.

**Symptom** Not seen on a cluster. Each of four validators, the cleaner and the log reader could allocate a Snappy block of 22 MB, or fill a
Zstandard window of 64 MiB. With `compression.zstd.level=22`, each validator needed 777 MiB.

**Cause** Only the decompressed size of a batch was limited, by a fixed value.

**Fix** `CodecMemory` gives each thread 1/32 of the heap. It limits Snappy blocks, Zstandard windows above 8 MiB, converted batches and the
Zstandard level. Batches that decode as a stream keep the full limit.
Compaction encodes a batch again with the default window, which can undo its compression. A compacted topic therefore accepts 1/8 of the
heap after decompression, unless the codec is gzip.

**Cost** A broker with 512 MiB refuses a single Snappy block above 4 MiB. A heap of 4 GiB compresses at level 19 at most.

**Test** `BatchMemoryTest`
