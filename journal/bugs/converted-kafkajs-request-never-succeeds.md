# A large KafkaJS request failed at every attempt if conversion enlarged it

**Found by** a model-run test of the [fix for large KafkaJS requests](large-kafkajs-request-never-succeeds.md).

**Symptom.** On a 512 MiB broker, a send of 400 KB of incompressible data to each of 12 partitions with `compression.type=lz4` got `REQUEST_TIMED_OUT` at every retry. Without idempotence, some partitions stored it six times.

**Cause.** `DeferredBatches` refused a batch that grew at all, even by the codec's frame header, while the queue exceeded `produce.max.deferred.bytes`. The request exceeded that limit by itself.

**Fix.** Above the limit, growth is refused only if conversions have already added more than a quarter of the limit to the batches that still wait.

**Cost.** The queue may hold another quarter of the limit and one converted batch. Beyond that, as when batches that expand greatly wait for an overloaded disk, a batch still gets a retriable error.

**Test.** `ProduceBackpressureTest.convertsAllBatchesOfKafkaJsRequestThatExceedsDeferralLimit` and `boundsGrowthOfConvertedBatchesBeyondDeferralLimit`.
