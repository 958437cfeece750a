# Open: a librdkafka 2.14 consumer can deadlock when two brokers fail

**Found by** a model-run independent check.

**Symptom.** A synchronous commit never returns. With the leader of 96 partitions killed and its successor paused, 2 of 12 consumers hung within 13 rounds, and 1 of 12 within 16.
They refreshed their metadata every 200 ms.

**Cause.** A [lock order inversion in the client](../dependency-contracts.md#a-librdkafka-consumer-that-hangs-in-a-commit), when Metadata omits a broker at which an OffsetForLeaderEpoch request is pending.
The stacks of a hung consumer show both threads at the same partition:

| Thread | Calls | Waits for |
|---|---|---|
| The omitted broker's | `rd_kafka_broker_fail`, `rd_kafka_toppar_forget_leader` | The partition's lock, with the client's lock held |
| Main | `rd_kafka_toppar_handle_OffsetForLeaderEpoch`, `rd_kafka_metadata_refresh_topics` | The client's lock, with the partition's lock held |

**Attempt.** A build that lists fenced brokers in Metadata had no hang in 20 rounds. It was not kept, because it reports failed brokers as live, unlike Kafka. A broker cannot tell which client
has such a request pending, or a consumer's Metadata request from an administrator's. It also delayed the consumers, in one run for each figure:

| The successor | Longest delay of each of 12 consumers | With fenced brokers listed |
|---|---|---|
| Crashes | 1 to 2 s | 4 s |
| Stays paused | 2 to 10 s, and one with 61 s | 4 to 9 s, and four with 46 to 60 s |

The deadlock needs a pending request and a broker's omission, and the other ways to prevent either were rejected without being built:

- Only the silent broker could answer the request or close its connection.
- Listing it for a limited time must outlast the client's timeout of 60 s, so it has the same delays.
- The client sends no such request if Metadata has no leader epochs, or if the API is not advertised. It then cannot detect a truncation after an unclean election, so a hang would become a wrong position.

**Test.** `PendingEpochQueryTest` is expected to fail. It checks the trigger, because the deadlock is a race between the client's threads.
