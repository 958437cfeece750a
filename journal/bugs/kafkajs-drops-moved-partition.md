# Open: KafkaJS drops a partition's records from a successful send

**Found by** a model-run test of clients.

**Symptom.** Each awaited `send` has one record for each of three partitions, and a broker stops. Every send succeeds, and one record is missing: in 3 of 4 runs, and in 2 of 2 with Kafka 4.4.0.

**Cause.** A defect of KafkaJS 2.2.4. A retry goes only to the brokers that have not yet answered that send. If the failed partition's new leader has, its records are never sent again, and the result omits it.

**Why no answer avoids it.** No broker acknowledges the records, and after a crash none may ever have received them. The new leader has answered a request that looks complete.
It would have to fail every such request, or Metadata would have to name a leader that the client has not used, which no broker can know. An old leader that still runs could answer with a final error,
but that would fail the sends that the client does retry, and does not cover a crash.

With one partition per `send`, 4 of 4 runs lost nothing.

**Test.** `KafkaJsLeaderMoveTest` is expected to fail.
