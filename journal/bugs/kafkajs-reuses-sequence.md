# Partly open: a short pause lost a record of an idempotent KafkaJS producer

**Found by** a model-run test of clients.

**Symptom.** A follower that the min ISR needed paused for 2 s. All 400 concurrent sends succeeded, but one record was missing and another was stored twice. Kafka 4.4.0 lost nothing with that pause.

**Cause.** The stored batch got `NOT_ENOUGH_REPLICAS_AFTER_APPEND`. KafkaJS then rolls its sequence back, and a concurrent send takes that number, which the broker answers as a duplicate.
[Waiting instead](librdkafka-renumbers-stored-batch.md) applied to librdkafka alone.

**Fix.** The stored batch of every idempotent producer but Java's waits for its commit. The loss remains possible after the request's timeout, a leader change or a lost connection:
the protocol defines a batch with a known sequence as a retry. Comparing the contents would need a stored checksum of each recent batch before its conversion, and was not built.

**Cost.** Later responses on that connection wait as long, by default up to 30 s.

**Test.** `ProducerRetryTest.storesKafkaJsBatchesIfOutageIsShorterThanRequestTimeout`. The test of a longer outage is expected to fail.
