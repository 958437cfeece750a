# Open: a withheld leader stops clients on healthy partitions, or keeps them on a cut-off broker

**Found by** a model-run test of clients.

| Trigger | Symptom | Kafka |
|---|---|---|
| No controller runs, and one follower crashes | KafkaJS 2.2.4, kafka-ts 1.5.0 and @platformatic/kafka 2.20 read nothing from the topic's healthy partitions | Serves |
| The same on three brokers | librdkafka 2.14 stops in a backlog of committed records | Serves |
| A leader loses its links to the other nodes, but not to clients | KafkaJS stays with it | Not run |

**Cause.** `BrokerDirectory.selectWithheldLeaders` reports `LEADER_NOT_AVAILABLE` for every partition of a silent peer, and expects a closed connection to make a client ask elsewhere.
The Node clients fail a whole Metadata response for one partition's error, and reconnect to the same broker.

**Left to try.** Withhold a leader only on evidence that a quorum exists elsewhere. Refuse new client connections while the broker is isolated and has such evidence. Nothing was attempted.

**Tests.** `UnconfirmedLeaderTest.namesLeaderToConnectedClientWithoutControllersAndOneFollower` and `acceptsNoConnectionWhileIsolated` are expected to fail.
