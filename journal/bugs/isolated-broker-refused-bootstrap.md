# No client could bootstrap through an isolated broker

**Found by** a model-run test of [an earlier fix](withheld-leader-stops-clients.md), which had caused it.

**Symptom.** One broker was cut off from the other nodes. Java, franz-go and Sarama producers that had it as their only bootstrap server wrote nothing.

**Cause.** Clients other than Java and librdkafka got no Metadata, and so no list of brokers. Each of their retries closed the client ports for another 10 s, in all for 92 to 99% of the cut.

**Fix.** Both rules are undone. Closing the ports less often was not built: any closed period locks out every client, and lets `confirm-stopped` take a running broker for stopped.

**Measured** on real processes: the ports stay open, and all three producers write to every partition.

**Cost.** As in 0.8.0, KafkaJS stays with a cut-off leader, and a client that asks only that broker finds no coordinator that has moved.

**Test.** `UnconfirmedLeaderTest.answersBootstrappingClientsWhileIsolated`.
