# A workaround stalled librdkafka's slow transactions, and missed a hang

**Found by** a model-run test of transactions.

**Symptom.** Without a fault, transactions that took 2 s after `send_offsets_to_transaction` committed after 8 s from the eighth on, or timed out and fenced the producer.
And if a group had no coordinator for 10 s, that call still never returned.

**Cause.** The broker [closed the connection](librdkafka-waits-for-fenced-coordinator.md) of every such transaction, and librdkafka's reconnect backoff doubled each time.
In the second case it closed too early. librdkafka gives up after three failed lookups, and then waits for another change of a connection's state.

**Fix.** `CoordinatorWait` closes an idle librdkafka connection only after an event that can leave the client waiting:

| Event | Disconnection |
|---|---|
| A broker was fenced since the producer started, or this coordinator has not seen its start | Once for each group, if EndTxn does not follow within 1.5 s |
| The group had no coordinator after AddOffsetsToTxn | 1.5 s after it has one |
| A lookup found no group coordinator, and none has followed on that connection | 4.5 s after the group has one, for a producer that has also lost its transaction coordinator. Not for a consumer, or a producer without idempotence |

| Considered | Why not |
|---|---|
| Only fencings since the connection was opened | One crash can take both coordinators, so the fencing precedes the connection |
| Cancelling the timer when the offsets are verified | That joins the coordinators of two brokers to a connection, for one client's defect |
| Closing only the lookup's connection | Built first, and freed the producer in one of two runs. By the client's source, it sends no lookup if that was its only usable connection |
| Holding the lookup until there is a coordinator | Produce responses would wait behind it |
| `COORDINATOR_LOAD_IN_PROGRESS` for the lookup | By librdkafka's source, its consumers report that to the application |

**Cost.** A slow producer reconnects once after a change of its transaction coordinator, and once or twice after a fencing. The time to free a waiting producer is unchanged.

**Test.** `CoordinatorWaitTest`.
