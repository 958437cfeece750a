# After a day without a write, Node producers got errors and reordered records

**Found by** a model-run test of clients, without a fault. kafka-ts failed the first send after `producer.id.expiration.ms`, and KafkaJS and @platformatic/kafka stored it behind later ones.

**Cause.** The first batch of an unknown producer is refused twice unless its sequence is 0, because it may have overtaken an earlier one. That assumes retries in sequence order.
These clients retry each request by itself, or not at all. Kafka accepts the batch at once.

**Fix.** `SequenceGaps` accepts it at once if no earlier batch can await a retry: the leader has led for the retry period of five minutes, or the expiration if that is shorter, and has not refused
the producer's previous batch. Java and librdkafka retry in order, so they keep the stricter rule, which also covers a batch that they have sent to a former leader.

**Cost.** The broker remembers up to 65,536 refused producers of other clients. Within five minutes after a leader change, an expired producer is still refused twice.

**Test.** `ProducerRetryTest.resumesUnknownProducerAtOnceIfNoBatchCanAwaitRetry`.
