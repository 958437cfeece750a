# Partly open: a withheld leader stopped clients on healthy partitions, or kept them on a cut-off broker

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
- as many replicas as the min ISR are silent, so a successor can commit. For Java, which reads on elsewhere, one replica suffices, unless its last frame denied a quorum;
- most of its peers are silent, so the partition can get new replicas there;
- it has reached no quorum for a minute, which [bounds every wrong guess](deposed-leader-kept-consumers.md).

Writes and ListOffsets are refused as before.
Java also validates a committed offset with OffsetForLeaderEpoch. An unconfirmed leader answers that for its own epoch, and for one that a committed record of a later epoch follows. A successor could have more records of any other.

**Undone, for the cut.** KafkaJS refreshes its metadata from a connected broker, and each retried Produce or Fetch connects it to the old leader again. So an isolated broker that led nothing healthy
closed its client ports for 10 s after it had sent away a client that is not known to ask elsewhere, and gave such clients no Metadata response. All nine Node clients then moved.
But it [locked out new clients](isolated-broker-refused-bootstrap.md), and hid the broker from `confirm-stopped`. Both rules were removed.

| Rejected | Why |
|---|---|
| Take refused connections as evidence of an outage | A firewall that rejects would keep all clients on the cut-off side |
| Always name the leader, as Kafka does | The same, for every cut of two brokers |
| Leader -1 without an error, or a list of brokers without this one | By its source, a KafkaJS consumer then skips the partition until its next periodic refresh |
| Close the ports for the whole isolation | Java could not finish a backlog on a sole survivor, and `confirm-stopped` could never reach the broker |

**Measured** on real processes: in the first case KafkaJS, kafka-ts and @platformatic/kafka each read 199 of 199 records in 20 s. In the second librdkafka read on at its full pace.

**Cost.** If a leader is cut off with most of its peers, and fewer replicas than the min ISR are with the controllers, its clients other than Java stay for a minute. The partition is then unwritable on both sides,
unless an operator lowers the min ISR or adds replicas there.

**Still open.**

- KafkaJS stays with a cut-off leader (`acceptsNoConnectionWhileIsolated`).
- The symptoms of the outage return after a minute (`keepsClientsThroughLongOutageWithFailedFollower`), and come at once with a min ISR of 1.
- If the follower fails together with the controllers, a Java consumer that starts afterwards finds no leader for its backlog.
- Nor can it validate its offset if the leader has changed since the last write (`reportsEpochEndInOutageAfterLeaderChangeWithoutWrite`). A wrong epoch end would move a consumer back.
  The leader could answer once every member of the ISR and ELR has durably truncated its log in this epoch. That rule needs a model, and was not built.
- A new KafkaJS consumer without committed offsets needs the [offsets of every partition](no-start-offset-without-controllers.md).

**Tests.** `UnconfirmedLeaderTest`: `namesLeaderToConnectedClientWithoutControllersAndOneFollower`, `keepsClientsOnceFailedFollowerHasReportedTheOutage`, `keepsNoClientIfReplicasBeyondCutCanCommit` and `reportsOnlyEpochEndsThatNoSuccessorCanContradict`. Those under "Still open" are expected to fail.
