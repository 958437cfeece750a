# librdkafka's transactions hung after a group coordinator's crash

**Found by** one failure of `ExactlyOnceTest`, and in five of seven model-run fault runs.

**Cause.** librdkafka caches the group's coordinator, and ends a broker's thread once Metadata omits it. `send_offsets_to_transaction` then waits for that broker
until any other connection changes its state, and ignores its timeout ([report](https://github.com/confluentinc/librdkafka/issues/5511)). Kafka lists a crashed broker for seconds, in which
a busy client finds the new coordinator. Here it is omitted within milliseconds.

**Fix.** The broker closes a librdkafka connection on which EndTxn does not follow AddOffsetsToTxn within 1.5 s. With librdkafka 2.14, after a kill and a metadata refresh,
8 of 8 producers hung for the 12 s observed. With the fix, all committed after 1.6 s.

| Tried or considered | Why not |
|---|---|
| Any later request cancels the timer | All 8 still hung, probably because AddPartitionsToTxn can follow AddOffsetsToTxn |
| Listing a fenced broker for longer | Its omission is what frees librdkafka's producers from a dead machine |

**Cost.** An application that pauses between the two calls reconnects once. The transaction stalls for 1.6 s, far longer than other writes.

[A later fix](workaround-stalls-librdkafka-transactions.md) limits the disconnection to once per fencing.

**Test.** `CoordinatorWaitTest` checks the disconnection, and `ExactlyOnceTest` runs the client.
