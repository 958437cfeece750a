# Partly open: librdkafka's defects at a coordinator move

**Found by** two model-run tests, of earlier leads and of a user's tasks.

**Symptom.** A consumer whose application had replaced the software name and version, as ClickHouse does, read nothing after a coordinator move. An admin client that listed a group's offsets crashed.

**Cause.** librdkafka does not repeat an OffsetFetch after `NOT_COORDINATOR`, and the broker's substitute reached only clients that named the library.
Its admin client keeps asking the former coordinator, and dereferences a null group after any error that calls for a new lookup. Both also happen with Kafka.

**Fix.** `ClientBehavior` also recognizes ClickHouse, and any renamed client that keeps the default client id `rdkafka`.

**Still open.** The admin client crashes. By librdkafka's source it never drops a cached coordinator that it keeps using, so another error or a closed connection would fail all its later calls instead.
Only forwarding the request to the coordinator would help, which needs a new message between brokers. The library's development branch has the null check.

**Test.** `ClientBehaviorTest`. `CoordinatorLookupTest.answersOffsetFetchOfLibrdkafkaAtAnotherBroker` is expected to fail.
