# A batch over 128 MiB was appended but could not be replicated

**Found by** a model-run stress test.

**Symptom** With raised limits, the followers closed the shared link at every attempt, and the partition could stay unwritable.

**Cause** Nothing related the limits on requests and batches to the largest node-to-node frame.

**Fix** A batch over 128 MiB gets `MESSAGE_TOO_LARGE`. The frame limit now exceeds the largest request plus a replication chunk, so that a
batch which is already stored can be copied.

**Cost** A topic without followers no longer accepts such batches either.

**Test** `BatchSizeLimitTest`
