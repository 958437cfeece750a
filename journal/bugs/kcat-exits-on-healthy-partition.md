# Without a controller majority, kcat exited on a healthy partition

**Found by** a model-run comparison with Kafka: 10 of 60 new consumers exited. A later run did not reproduce it.

**Cause.** A broker closed the connection after each Metadata response in which it withheld a leader. Metadata covers whole topics, so that also hit the clients of a topic's healthy
partitions, and kcat exits when it has no connection left.

**Fix.** The connection stays open if the broker has a confirmed replica in a requested topic, and the connection began or carried a Produce or Fetch within the last second.
Never closing it would keep a client of the other partitions at a cut-off broker. A producer that is idle for longer is still disconnected when it asks for metadata.

**Test.** `UnconfirmedLeaderTest.keepsConnectionThatUsesHealthyPartitionOfAffectedTopic`.
