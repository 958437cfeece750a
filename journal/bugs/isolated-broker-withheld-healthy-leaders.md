# An isolated broker withheld healthy leaders, and kafka-go's sends failed

**Found by** a model-run test: 3 of 8 Writers failed sends for up to 17 s, to a topic without a replica on the cut-off broker. On Kafka none failed.

**Cause.** The isolated broker named no leader for any partition of a silent peer. kafka-go takes its metadata from a random broker, keeps it for up to 6 s, and fails each send meanwhile.

**Fix.** For clients other than Java, an isolated broker withholds only leaders on its own side of the cut. If a request has none of those, the connection closes without a response, and the client keeps what it knows.
kafka-go asks for all topics, so a rule for whole requests would not have helped it.

Two brokers that were cut off together still failed 4 of 8 Writers, because a broker with a live peer is not isolated. Such a broker now names the leaders beyond the cut too, and closes the connection afterwards as before.

**Cost.** Together with a withheld leader, such a client can be told one beyond the cut that has been replaced since, as by Kafka.

**Test.** `UnconfirmedLeaderTest.isolatedFollowerDoesNotWithholdLeaderBeyondTheCut` and `brokerCutOffWithOnePeerNamesLeaderBeyondTheCutAndDisconnects`.
