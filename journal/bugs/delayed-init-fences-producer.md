# A producer's own timed-out InitProducerId fenced it

**Found by** a model-run test.

**Symptom.** The request timed out during a network cut, and the producer repeated it on a new connection. TCP then delivered the first one, and the only instance's commit got `PRODUCER_FENCED`.

**Cause.** Every InitProducerId without a producer id counted as a new instance, whatever the age of its connection.

**Fix.** `InitOrder` keeps the newest such connection of a partition's last 256 ids, and a request on an older one closes its connection. For any other stored id it assumes the newest forgotten connection, or the coordinator's takeover.

An entry for every id was rejected: it needs memory accounting and an expiry, and still the rule for a takeover.

**Cost.** An instance whose connection predates the coordinator's takeover, or its predecessor's connection, reconnects once.

**Test.** `TransactionTest.delayedInitDoesNotFenceItsRepetition`.
