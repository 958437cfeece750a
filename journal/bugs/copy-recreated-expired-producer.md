# A copy of a compacted log recreated an expired producer at an old sequence

**Found by** a model-run test of storage.

**Symptom.** An idle librdkafka producer wrote again after its partition had moved, and got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal to it.

**Cause.** Once the producer had expired, compaction removed its last batches and kept an earlier one. The new replica took that one for the producer's latest.

**Fix.** A log stores the end of the last offset gap that it has copied. A producer whose last batch precedes it continues after a sequence gap, like an unknown one.
After a rebuild of the producer state, the same holds for the log's own compacted range.
A copy that receives the headers of deleted batches counts its start offset as such an end, because its source may have been a copy. Without that, a second move brought the error back.

Removing an expired producer's id from its batches was rejected: a replica that already had the earlier batches would miss the later ones. Keeping its last header for ever would not bound the log.

**Cost.** Checkpoint version 6. On such a replica, a real gap after a batch of that age, or after one that was deleted before the copy, is not reported: the producer continues at its third attempt.

**Test.** `ProducerSpillTest.copyOfCompactedLogLetsExpiredProducerContinue` and `secondCopyLetsExpiredProducerContinueAfterItsBatchIsDeleted`.
