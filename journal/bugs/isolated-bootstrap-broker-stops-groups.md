# A cut-off bootstrap broker stopped all groups of some clients

**Found by** a model-run test of clients. kafka-go and @platformatic/kafka read nothing until the cut ended, although their coordinator and leaders were healthy.

**Cause.** An isolated broker closed the connection of each FindCoordinator, so that the client would ask another broker. These clients always ask the first bootstrap broker that accepts a connection.

**Fix.** Only Java and librdkafka, which are known to ask elsewhere, lose their answer. Other clients get the last known coordinator, as from Kafka, unless that is the isolated broker itself.
The connection is closed after the answer, unless it was the first request.

**Open.** Such a client finds no coordinator that has moved since the cut. Refusing its next connection was built, and [undone](isolated-broker-refused-bootstrap.md).

**Test.** `CoordinatorLookupTest.isolatedBrokerNamesAnotherCoordinatorToClientThatMayAskNobodyElse`. `refusesNextConnectionOfClientThatMayAskNobodyElse` is expected to fail.
