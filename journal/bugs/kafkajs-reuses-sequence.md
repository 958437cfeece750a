# Partly open: an idempotent KafkaJS producer lost acknowledged records

**Found by** a model-run test of clients. A model's review of the client found that awaited sends are affected too.

**Symptom.** All sends succeeded, but one record was missing and another was stored twice. A pause of 2 s of a follower that the min ISR needed was enough.

**Cause.** After any error, KafkaJS rolls back the sequences of all partitions of the request, although their batches may be stored. A concurrent send, or the next one after
a rejection, takes those numbers, and the broker acknowledged it as a duplicate.

**Fix.** Below the min ISR, the stored batch of every idempotent producer but Java's [waits for its commit](librdkafka-renumbers-stored-batch.md).
For other errors, `RetryComparisons` reads the stored batch and compares keys, values and headers. A batch that differs is stored with the same sequence numbers, which leaves
client and broker at the same next sequence. No stored format changes. The comparison applies to Produce 7 without a software name, which is how KafkaJS 2 appears.
A model's review found that Sarama can appear so too, and applies its interceptors again at a retry, which would then be stored twice. Until 2025 it set a batch's first timestamp
but not its maximum, so such batches are not compared. Nor are those of a client id that starts with `sarama`, its default. That is tested with constructed batches only.

A recent Sarama with its own client id still had a changed retry stored twice. Its Produce requests equal those of KafkaJS, and this file first concluded that nothing distinguishes them.
Their InitProducerId requests differ: Sarama's source leaves the transaction timeout of an idempotent producer at 0, and KafkaJS sends 60,000. That request can reach any broker, so the
answer carries the result: such a client gets producer epoch 1, and only batches of epoch 0 are compared. KafkaJS never raises its epoch. A setting was rejected, because either default is wrong for one client.

Deleted and compacted records first counted as equal, so that a true retry was not stored again. A batch that differed only in those was lost. They then counted as different, and a true retry was stored twice.
Such a batch now gets a sequence error, which is right in both cases. Its cost is that the application must create a new producer, as after a reuse with another record count.
A stored digest of each recent batch would need no error, but would enlarge every producer's state by a quarter and hash every batch on every replica, for one client's defect.
The 16 unused bits of that state would lose one in 65,536 such batches.

A transactional Sarama producer states a timeout, and its epoch comes from the coordinator, so its changed retry was still stored twice. That needs `Version` 2.1 to 2.3, its own client id, and no ApiVersions request.
No field of its requests differs from those of KafkaJS, so a transactional batch that differs gets the sequence error too, and its transaction can be aborted.

KafkaJS 2.2.4 wrote to two partitions, in one run for each figure:

| Sends | Fault | Lost before | Lost now | Stored twice, before and now |
|---|---|---|---|---|
| Concurrent | A follower pauses beyond the request's timeout | 2 | 0 | 2 |
| Concurrent | The leader is killed | 2 | 0 | 2 |
| Awaited, with one retry | A follower pauses until sends are rejected | 2 | 0 | 0 |

With `compression.type=zstd` and `LogAppendTime`, the same three runs lost nothing. The first stored 8 duplicates: each failed attempt may now store its batch, as without idempotence.

Refusing the batch was rejected without being built. KafkaJS never raises its epoch, so it would repeat the number for ever once it has given up the stored batch.
A refusal also rolls back the request's other partitions, so two sends could block each other. Nor can the batch wait for the retry, because the client holds a lock per broker.

[A later fix](restarted-sequence-is-acknowledged.md) compares the batches of all clients but Java, and identifies KafkaJS by its batch header too.

**Still open.**

- The client retries the displaced batch with a new number, so it is stored twice. It cannot be told from a new batch with equal records.
- A batch with another record count, or with the numbers of a batch before the last, gets a sequence error. Storing it would move the next sequence, although the batch may come from an abandoned connection.

**Cost.** Such a client's retry of a stored batch needs a read and a worker's task, one at a time per broker. It gets a retriable error while that batch is unreadable.
If such a client changes a record between attempts, as with a new tracing header, both versions are stored. Below the min ISR, later responses on the connection wait, by default up to 30 s.

**Test.** `SequenceReuseTest`, in which the first open case is expected to fail, and `ProducerRetryTest.storesKafkaJsBatchesIfOutageIsLongerThanRequestTimeout`.
