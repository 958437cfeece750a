# A copy of a compacted log answered an old retry with a sequence error

**Found by:** a model-run test of reported bugs.

**Symptom:** A retry that is older than the producer's last five batches gets `OUT_OF_ORDER_SEQUENCE_NUMBER` instead of `DUPLICATE_SEQUENCE_NUMBER`.
Nothing is stored twice, and no stock client sends such a retry.

**Cause:** The copy sees only the batches that compaction has kept. It cannot tell a compacted sequence from one that was never stored, because the
producer continued after a gap.

**Fix:** From feature level 6 on, a copy gets a [state snapshot](../state-snapshots.md).

**The first fix, which now serves only a rebuild from the log:** A header without records now carries its producer's first stored sequence in its unused base timestamp (`FirstSequenceField`). That covers the headers that compaction has emptied.
It also covers those that a leader sends for batches below its start offset, where a copy had the same defect.

It misses a producer with no emptied header, because its last five batches have kept records. Kafka gives the sequence error for every retry of that age.

| Further option | Why not |
|---|---|
| Assume that earlier sequences were stored | Java, librdkafka and Sarama report `DUPLICATE_SEQUENCE_NUMBER` as a success, so a batch that was never stored would be acknowledged |
| Mark a batch that has records | It has no unused field but attribute bits that Kafka reserves |
| Keep each producer's newest removed header | Finding it takes a third pass over the log in every compaction |
| Send first sequences after the copy | It misses producers that have left the follower's memory, and a follower that restarts first |

**Cost:** Consumers get a negative base timestamp in emptied batches.

**Test:** The four `copyOf` cases of `ProducerSpillTest`. `copyOfCompactedLogRecognizesOldRetryIfTheLastFiveBatchesKeepTheirRecords` was an expected failure until the snapshot.
