# After a day without a write, producers got errors and reordered records

**Found by** a model-run test of clients, without a fault. kafka-ts failed the first send after `producer.id.expiration.ms`, and KafkaJS and @platformatic/kafka stored it behind later ones.
Java with `retries=1` failed its next two sends.

**Cause.** The first batch of an unknown producer is refused twice unless its sequence is 0, because it may have overtaken an earlier one. That assumes retries in sequence order.
These clients retry each request by itself, or not at all. Kafka accepts the batch at once.

**Fix.** `SequenceGaps` accepts it at once if no earlier batch can await a retry: the leader has led for the retry period of five minutes, or the expiration if that is shorter, and has not refused
a batch of the producer in that time. Nor may `ClientRelease` have refused a Produce on that connection.

**Tried first:** applying this only to clients other than Java and librdkafka, which retry in order. Java with few retries still failed.

**Cost.** The broker remembers the last error of up to 65,536 producers and partitions. A successful batch costs nothing. Within five minutes after a leader change, an expired producer is still refused twice.

**Test.** `ProducerRetryTest.resumesUnknownProducerAtOnceIfNoBatchCanAwaitRetry`.
