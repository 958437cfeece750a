# Partly open: one refused record made librdkafka store another twice

**Found by** a model-run test of producers.

**Symptom.** While one partition was below its min ISR, an invalid record for another topic made an idempotent producer store `order-1` twice.

**Cause.** After a final error, librdkafka waits for its requests in flight, raises its epoch and renumbers all batches that await a retry.
`NOT_ENOUGH_REPLICAS_AFTER_APPEND` had made a stored batch one of them.

**Fix.** The stored batch of an idempotent librdkafka producer now waits for its commit until the request's timeout. The duplicate remains possible after that
timeout, a leader change or a lost connection. A renumbered batch cannot be told from a new one with equal records, and dropping that would lose data.

With a follower paused for 45 s, Kafka 4.4.0 stores the same duplicate. Never timing the request out does not help either: with `request.timeout.ms=900000`,
which has that effect, a pause of 66 s exceeded the client's socket timeout and gave the duplicate again.

**Cost.** Later responses on that connection wait as long, by default up to 30 s.

**Test.** `ProducerRetryTest.storesLibrdkafkaBatchOnceIfOutageIsShorterThanRequestTimeout`. The test of a longer outage is expected to fail.
