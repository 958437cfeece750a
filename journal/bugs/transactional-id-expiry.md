# A fenced producer committed once its id had expired, and ids expired early

**Found by** model-run tests on real processes, with librdkafka 2.14 and Java 3.9.1.

| Symptom | Cause | Fix |
|---|---|---|
| After the expiry, a fenced instance aborted, got a new identity, committed, and fenced its successor | InitProducerId accepted any claimed identity for an unknown id | It answers `PRODUCER_FENCED`. Keeping a tombstone for each id would defeat the expiry |
| After a failover, an id with an expiration of 27 s was forgotten after 6 s | The aging counts the whole period of an id's change in place of the latest period, which is short for a new coordinator | The leader adds the shortfall to the record's expiration. A new replay rule would have had to wait for a feature level |

**Cost.** Unlike with Kafka, a Java 3 or librdkafka producer that has been idle beyond `transactional.id.expiration.ms` must be created again, as a Java 4 producer already must.

**Tests.** `TransactionTest.fencedInstanceStaysFencedAfterItsIdHasExpired` and `idDoesNotExpireEarlyAfterFailover`.
