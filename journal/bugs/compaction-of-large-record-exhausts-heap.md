# Compaction of one highly compressed record halted small brokers

**Found by** a model-run stress test.

**Symptom** A gzip record of 65 KB that held 66 million zeros halted all brokers with a heap of 128 MiB, and again after a restart.

**Cause** `BatchRecords` read each decompressed record into the heap, which took twice its size.

**Fix** Compaction streams records through `RecordReader`. Of a key over 4 KiB it keeps that prefix and the SHA-256 hash of the rest.
Lowering `message.max.decompressed.bytes` was rejected: it would refuse batches that work today, and not help with stored ones.

**Cost** None measured.

**Test** `RecordMemoryTest.compactsWithoutAllocatingKeysOrValues`
