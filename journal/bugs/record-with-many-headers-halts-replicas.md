# One stored record with many headers halted every replica

**Found by** a model-run stress test and a model-run code review.

**Symptom** A gzip record of 25 KB with 12 million empty headers was acknowledged. At the next retention sweep each leader in turn
exited with `OutOfMemoryError` (heap of 1 GiB), and again after a restart.

**Cause** `TimestampScan` used Kafka's iterator, which allocates about 125 bytes for each 2-byte header. `RecordRules` did the same
for uncompressed batches.

**Fix** `RecordReader` reads a record's offset, timestamp and key length from a stream, and skips the rest. A limit on headers was
rejected, because it does not help with records that are already stored.

**Cost** None.

**Test** `RecordMemoryTest.searchesTimestampWithoutAllocatingHeaders`
