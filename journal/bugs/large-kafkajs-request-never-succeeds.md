# A large KafkaJS request failed at every attempt

**Found by** a model-run test of clients. A model's review of the code found the same fault in the queue of deferred batches.

**Symptom.** After a leader change, a send of 100 KB to each of 12 partitions of a 512 MiB broker got `REQUEST_TIMED_OUT` at every retry, as did every later send.

**Cause.** The queue of [record comparisons](kafkajs-reuses-sequence.md) refused the batches beyond 0.8 MB. KafkaJS repeats the whole request, so the same batches were refused each time.
Compressed batches beyond `produce.max.deferred.bytes`, or 3.2 MB on that broker, were refused in the same way without any fault.

**Fix.** In each queue, `BatchQueueLimit` lets one request at a time exceed the limit, if it may come from KafkaJS.

**Cost.** Each queue may hold one more request, which is at most half of `connections.max.memory.bytes`. Other batches that need that queue get a retriable error until it is below its limit.
A conversion to the topic's `compression.type` that enlarges a batch needed [another fix](converted-kafkajs-request-never-succeeds.md).

**Test.** `SequenceReuseTest.acknowledgesEachAttemptOfRequestThatExceedsQueueLimits` and `ProduceBackpressureTest.letsOneKafkaJsRequestAtATimeExceedDeferralLimit`.
