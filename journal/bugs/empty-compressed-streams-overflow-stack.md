# A batch with thousands of empty compressed streams halted brokers

**Found by** a model-run test of security. The LZ4 variant was found by a model's search for the same mistake.

**Symptom** A batch of 600 KB with 30,000 empty gzip members or xerial Snappy headers ended each leader with `StackOverflowError`.
A leader with compiled code acknowledged 12,000, and the other replicas then halted in compaction, also after a restart. An LZ4 batch
with an empty block before its records was acknowledged, although the Java consumer cannot read it.

**Cause** `GZIPInputStream.read` and `SnappyInputStream.hasNextChunk` call themselves once for each empty stream. Kafka's LZ4 stream
reads 0 bytes at an empty block, which the validator's large reads skipped and small reads take for the end of the data. The LZ4 and
Zstandard streams do not recurse.

**Fix** The validator, the conversion and `RecordReader` open their streams with `Decompression`, whose subclasses turn the tail calls
into loops and skip empty LZ4 blocks, so stored batches are read whatever their count. The Java consumer still has the libraries'
behavior, so Produce returns `INVALID_RECORD` for more than 100 consecutive empty streams, or for an empty LZ4 block before data.

**Cost** `RecordReader` copies the LZ4 bytes that it skips. Fetch returns a batch that is already stored unchanged, so a Java consumer
can still fail at it.

**Test** `ConcatenatedStreamsTest`
