# Refusals in a deleted topic counted toward a sequence gap in its successor

**Found by** a model's review of the code.

**Symptom.** A recreated topic stored a producer's later batch at its first attempt, ahead of the earlier batches that the producer had yet to retry.

**Cause.** `SequenceGaps` identified a topic by its name, and its entries do not expire.

**Fix.** A count of refusals belongs to one topic id.

**Cost.** None.

**Test.** `ClientRecoveryTest.countsNoRefusalOfDeletedTopicTowardSequenceGap`.
