# Open: Java 2.8.2 stores a batch twice after an earlier one has expired

**Found by** a model-run test of clients, with 22 violations in one fault run.

**Symptom.** A batch reaches `delivery.timeout.ms` while its request is in flight, and that request then fails. The next batch, which was stored, is stored again.

**Cause.** A defect of the client. It takes the failure of the expired batch for a final error, raises its epoch, and renumbers the partition's pending batches.

**Why no answer avoids it.** A proxy that drops all responses until the client's own request timeout suffices, with one healthy broker. The log is then the same on Quorumlog and on Kafka 4.4.0:

| Client | `delivery.timeout.ms` | Copies of the second batch |
|---|---|---|
| 2.8.2 | 2,500 | 2 (2 of 2 runs on each server) |
| 2.8.2 | 2,147,483,647 | 1 |
| 3.9.1, 4.4.0 | 2,500 | 1 |

The broker next sees sequence 0 of a new epoch. It sees the same bytes if both batches have expired and the application sends an equal record with an equal timestamp, so dropping the batch
could lose an acknowledged record. Refusing it makes the client raise its epoch again.

A later fault run with a trace log had 45 violations, at two broker pauses. At both, the log of the producer that was examined shows this sequence, with the client's own request timeout as the failure.

**Test.** `ProducerRetryTest.storesJavaBatchOnceIfConnectionFailsAfterAnEarlierBatchHasExpired` is expected to fail.
