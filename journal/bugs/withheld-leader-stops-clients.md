# A withheld leader stopped clients on healthy partitions, or kept them on a cut-off broker

**Found by** a model-run test of clients.

| Trigger | Symptom | Kafka |
|---|---|---|
| No controller runs, and one follower crashes | KafkaJS 2.2.4, kafka-ts 1.5.0 and @platformatic/kafka 2.20 read nothing from the topic's healthy partitions | Serves |
| The same on three brokers | librdkafka 2.14 stops in a backlog of committed records | Serves |
| A leader loses its links to the other nodes, but not to clients | KafkaJS stays with it | Not run |
| A broker without a replica of the topic is cut off like that | kafka-go's Writer fails its sends to healthy leaders | Serves |
| No controller runs, one follower crashes, and a Java 4.4 consumer starts from committed offsets | It reads no committed record of that follower's partitions | Not run |

**Cause.** `BrokerDirectory.selectWithheldLeaders` reported `LEADER_NOT_AVAILABLE` for every partition of a silent peer, and expected a closed connection to make a client ask elsewhere.
The Node clients fail a whole Metadata response for one partition's error, and reconnect to the same broker.

**Fix, for the outage.** Naming a leader is no matter of safety, so a broker may judge by evidence (`IsolationDetector`). A leader is withheld and an empty Fetch refused only if another broker may serve the client:

- this broker is isolated, or knows a later leader epoch;
- as many replicas as the min ISR may be beyond a cut, so a successor can commit. For Java, which reads on elsewhere, one replica suffices;
- most of its peers may be, so the partition can get new replicas there.

A peer whose last frame denied a quorum has failed during the outage, and is not counted. Writes and ListOffsets are refused as before.
Java also validates a committed offset with OffsetForLeaderEpoch. An unconfirmed leader answers that for its own epoch, and for one that a committed record of a later epoch follows. A successor could have more records of any other.

**Fix, for the cut.** KafkaJS refreshes its metadata from a connected broker, and each retried Produce or Fetch connects it to the old leader again. An isolated broker that leads nothing healthy
now closes its client ports for 10 s after it has sent away a client that is not known to ask elsewhere (`ClientGate`). kafka-go repeats its lookup of a coordinator after 5 s.
Such clients also get no Metadata response from an isolated broker, because kafka-go keeps one without leaders for 6 s.

| Rejected | Why |
|---|---|
| Take refused connections as evidence of an outage | A firewall that rejects would keep all clients on the cut-off side |
| Always name the leader, as Kafka does | The same, for every cut of two brokers |
| Leader -1 without an error, or a list of brokers without this one | By its source, a KafkaJS consumer then skips the partition until its next periodic refresh |
| Close the ports for the whole isolation | Java could not finish a backlog on a sole survivor, and `confirm-stopped` could never reach the broker |

**Measured** on real processes: in the first case KafkaJS, kafka-ts and @platformatic/kafka each read 199 of 199 records in 20 s. In the second librdkafka read on at its full pace. In the third all nine Node clients moved.

**Cost.** If a leader is cut off with most of its peers, and fewer replicas than the min ISR are with the controllers, its clients other than Java stay. The partition is then unwritable on both sides,
unless an operator lowers the min ISR or adds replicas there. During the 10 s, Java readers cannot reconnect either, and `confirm-stopped` does not find the broker, which acknowledges nothing in that state.

**Still open.** If the follower fails together with the controllers, a Java consumer that starts afterwards finds no leader for its backlog. An isolated broker that leads an unreplicated partition keeps its ports, and so KafkaJS. A new KafkaJS consumer without committed offsets needs the [offsets of every partition](no-start-offset-without-controllers.md).

**Tests.** `UnconfirmedLeaderTest`: `namesLeaderToConnectedClientWithoutControllersAndOneFollower`, `keepsClientsOnceFailedFollowerHasReportedTheOutage`, `keepsNoClientIfReplicasBeyondCutCanCommit`, `refusesReconnectionWhileIsolated` and `reportsOnlyEpochEndsThatNoSuccessorCanContradict`.
