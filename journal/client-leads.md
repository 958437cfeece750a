# Leads about clients that needed no change

Model-run tests of the clients left these leads. The runs used librdkafka 2.14.1 and three brokers, and Apache Kafka 4.4.0 for comparison.

| Lead | Result |
|---|---|
| librdkafka reports a delivery without an offset | The cause is `REQUEST_TIMED_OUT` for one batch and success for the next, which the client takes as an acknowledgement of both. With `request.timeout.ms=1000` and a follower paused for 1.3 s, it happened in 2 of 3 rounds, and on Kafka in 3 of 3. Failing the second batch too would expose it to [renumbering](bugs/librdkafka-renumbers-stored-batch.md). |
| librdkafka with `retries=0` stores duplicates | Its source does not count a retry after `NOT_LEADER_OR_FOLLOWER`, which a deposed leader also returns for a stored batch. Only idempotence prevents that. One staged run did not reach the case. |
| A static member never syncs after a coordinator change | A silent one is removed at its session timeout (`StaticMembershipTest`). One that sends heartbeats but no SyncGroup stays, which no documented client is known to do. |
| An emptied batch blocks a small fetch size | Covered by the [fix for large batches](bugs/consumer-stuck-at-emptied-batch.md): `FetchProgressTest` fetches 130 bytes. |
| Other pairs of requests overtake each other | [`RequestOrder`](bugs/requests-of-one-connection-out-of-order.md) orders all pairs of APIs. |
| `CommitOrder` ignores a pending commit | Fixed earlier: a commit that is not yet applied always counts as a conflict. |
| A sequence gap outlives later batches, or an expired batch blocks its producer | [Fixed earlier](bugs/producer-blocked-after-outage.md) (`ProducerRetryTest`). |
| Membership records above 8 MiB, and uncharged member metadata | [Fixed earlier](bugs/classic-groups-bypassed-memory-limit.md). |

Not settled:

- Members got `onPartitionsLost` three times in 30 rounds of protocol changes. That test was not kept, and the case was not run again.
- A Java 2.8.2 producer with `delivery.timeout.ms=1200` stored records twice in one fault run (22 violations, of which the 10 printed were duplicates), and 4.4.0 did not. No record of that
  partition was refused at that time. The suspected cause is that this version raises its epoch when an error arrives for a batch that has already expired ([KAFKA-14397](https://github.com/apache/kafka/pull/12922)). It was not traced.

## Stuck transactional clients, compared with Kafka 4.4.0

One model-run test on each system, with three brokers.

| Client and event | Quorumlog | Kafka |
|---|---|---|
| kafka-python 2.3.0; its coordinator is killed between two transactions | Blocked after 25 s | The same |
| Java 4.4's `listTransactions` every 50 ms; a broker is killed and restarted | "Unexpected key set" once in 575 calls | Twice in 424 |
| Java 3.9.1; a batch times out in `commitTransaction` while its sole replica is paused | Aborts, and commits three more | The same |

The last run did not reproduce the reused sequence, so that defect remains uncompared.
