# KafkaJS's first transaction failed with a closed connection

**Found by** a model-run test of `InitOrder`, before its release: 8 of 12 producers after a coordinator move, and 5 of 12 standbys.

**Cause.** The broker closed the older connection of an InitProducerId. KafkaJS initializes lazily on the connection of `connect()`, and does not repeat that request.

**Fix.** Only Java's and librdkafka's connections are closed. Any other request waits in `OlderConnections`, and is dropped only if its client closes the connection.
Recognizing KafkaJS by the request's version was rejected: a renamed Sarama would lose its distinct first epoch.

**Cost.** Such an initialization takes 300 ms longer. A late one fences its repetition if its connection's end arrives over 300 ms after it.

**Test.** `KafkaJsTransactionTest.initializesOnConnectionThatIsOlderThanTheCoordinator`.
