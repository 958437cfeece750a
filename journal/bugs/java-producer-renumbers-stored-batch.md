# One refused record made a Java producer store another twice

**Found by** a model-run test of clients.

**Symptom.** A default producer sent a valid record and then an invalid one while its partition fell below the min ISR. The valid one was stored twice.

**Cause.** The stored batch got a retriable error, and the next one a final error. The producer then raises its epoch and renumbers the partition's pending batches.
A timeout or a leader change has the same effect.

**Fix.** `FinalRefusals` reports a final error at once only if all earlier batches of the epoch have had their final result on that connection. Otherwise it answers the first attempt
retriably, and the producer retries only its oldest batch. A denial by an ACL is still final at once.

Answering every first attempt retriably was tried first. With 5% invalid records, the backoff made the batches so large that nearly all were refused: 635 records were stored instead of 21,597.
Letting the stored batch wait, as [for librdkafka](librdkafka-renumbers-stored-batch.md), would have covered only the min ISR.

**Cost.** One map lookup per batch. The first refusal after a leader change, a reconnection or a retry takes one more attempt, as does one among more than 8,192 newer epochs of producers and partitions.

**Test.** `ProducerRetryTest`, the three `givesJavaProducer` cases.
