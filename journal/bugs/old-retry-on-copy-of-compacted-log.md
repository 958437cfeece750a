# Open: a copy of a compacted log answers an old retry with a sequence error

**Found by:** a model-run test of reported bugs.

**Symptom:** A retry that is older than the producer's last five batches gets `OUT_OF_ORDER_SEQUENCE_NUMBER` instead of `DUPLICATE_SEQUENCE_NUMBER`.
Nothing is stored twice, and no stock client sends such a retry.

**Cause:** The copy sees only the batches that compaction has kept. It cannot tell a compacted sequence from one that was never stored, because the
producer continued after a gap.

**Fix:** None; three designs were rejected without being built. Assuming continuity could acknowledge a batch that was never stored. A marker in
compacted batches changes the bytes that consumers get, and misses a producer whose last five batches are not compacted yet. Sending first sequences
after the copy covers only the producers that fit in a message and are in the follower's memory.

**Cost:** None.

**Test:** `ProducerSpillTest.copyOfCompactedLogRecognizesRetryBeforeTheLastFiveBatches`, which is expected to fail.
