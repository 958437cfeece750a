# Partly open: librdkafka's defects at a coordinator move

**Found by** two model-run tests, of earlier leads and of a user's tasks.

**Symptom.** A consumer whose application had replaced the software name and version, as ClickHouse does, read nothing after a coordinator move. An admin client that listed a group's offsets crashed.

**Cause.** librdkafka does not repeat an OffsetFetch after `NOT_COORDINATOR`, and the broker's substitute reached only clients that named the library.
Its admin client keeps asking the former coordinator, and dereferences a null group after any error that calls for a new lookup. Both also happen with Kafka.

**Fix.** `ClientBehavior` also recognizes ClickHouse, and any renamed client that keeps the default client id `rdkafka`.

**Second fix.** By librdkafka's source, the admin client never drops a cached coordinator that it keeps using, so another error or a closed connection would fail all its later calls instead.
From level 9, a broker therefore reads the offsets from the coordinator (`LeaderCall.ReadOffsets`), and checks the ACLs itself. If that takes over 1 s or 4 MiB, the answer is `COORDINATOR_LOAD_IN_PROGRESS`, which causes no lookup.

**Cost.** Such an admin client pays a second hop for as long as it runs. While a group has no coordinator, a consumer's OffsetFetch holds its connection for a second.

**Still open.** A request for stable offsets of named partitions looks like a consumer's, which needs the lookup. It gets the old error after that second. The library's development branch has the null check.
If the coordinator's broker *stops*, the admin client no longer crashes, but in two of three runs all its later calls timed out. Its log shows why: it had decommissioned the handle of the broker that Metadata omitted, and kept that handle in its cache.
It then sends nothing, so no answer can help. Only listing stopped brokers in Metadata would, on which every other client's failover depends.

**Tests.** `ClientBehaviorTest`, `CoordinatorLookupTest.answersOffsetFetchOfLibrdkafkaAtAnotherBroker` and `givesLibrdkafkaNoCoordinatorErrorWhileNoCoordinatorAnswers`.
