# Partly open: librdkafka's defects at a coordinator move

**Found by** two model-run tests, of earlier leads and of a user's tasks.

**Symptom.** A consumer whose application had replaced the software name and version, as ClickHouse does, read nothing after a coordinator move. An admin client that listed a group's offsets crashed.

**Cause.** librdkafka does not repeat an OffsetFetch after `NOT_COORDINATOR`, and the broker's substitute reached only clients that named the library.
Its admin client keeps asking the former coordinator, and dereferences a null group after any error that calls for a new lookup. Both also happen with Kafka.

**Fix.** `ClientBehavior` also recognizes ClickHouse, and any renamed client that keeps the default client id `rdkafka`.

**Still open: the admin client's crash.** By librdkafka's source, it never drops a cached coordinator that it keeps using, so another error or a closed connection would fail all its later calls instead. The library's development branch has the null check.

**Tried and undone: forwarding.** In ee5ef87bf a broker read the offsets from the coordinator, and after 1 s answered `COORDINATOR_LOAD_IN_PROGRESS`, which causes no lookup. A model-run test cut one broker from the controllers, and found two regressions:

- The forwarding broker resolved topic names with its outdated image, and reported "no offset" for a committed partition of a new topic. The consumer reset to the end, and skipped three records.
- A `read_uncommitted` consumer looks like the admin client, so it got no error that causes a lookup. Its `committed()` timed out for as long as its former coordinator was cut off.

The first needs the coordinator's metadata offset in the response. The second needs a way to tell a consumer from the admin client, and the request offers none.
Forwarding had also not solved the original case. If the coordinator's broker *stopped*, the admin client no longer crashed, but in two of three runs all its later calls timed out: it had decommissioned the handle of the broker that Metadata omitted, kept that handle in its cache, and sent nothing.
Only listing stopped brokers in Metadata would help, on which every other client's failover depends. A wrong offset is worse than a crash that Kafka also has, so the forwarding was removed.

**Tests.** `ClientBehaviorTest`, `CoordinatorLookupTest.sendsLibrdkafkaConsumerAwayFromCutOffBroker`, and `answersOffsetFetchOfLibrdkafkaAtAnotherBroker`, which is expected to fail.
