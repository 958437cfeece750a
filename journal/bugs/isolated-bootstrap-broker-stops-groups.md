# Partly open: a cut-off bootstrap broker stopped all groups of some clients

**Found by** a model-run test of clients. kafka-go and @platformatic/kafka read nothing until the cut ended, although their coordinator and leaders were healthy.

**Cause.** An isolated broker closed the connection of each FindCoordinator, so that the client would ask another broker. These clients always ask the first bootstrap broker that accepts a connection.

**Fix.** Only Java and librdkafka, which are known to ask elsewhere, lose their answer. Other clients get the last known coordinator, as from Kafka, unless that is the isolated broker itself.
The connection is closed after the answer, unless it was the first request.

**Still open.** Such a client finds no coordinator that has moved since the cut, and KafkaJS does not leave a cut-off leader. Both need a broker that refuses connections, which would also end the
reads of committed records that an isolated broker serves. A broker that withholds a leader during a controller outage also stops these clients on healthy partitions.

**Test.** `CoordinatorLookupTest.isolatedBrokerNamesAnotherCoordinatorToClientThatMayAskNobodyElse`. Two tests in `UnconfirmedLeaderTest` show the open cases, and are expected to fail.
