# A fenced producer committed once its id had expired, and ids expired early

**Found by** model-run tests on real processes, with librdkafka 2.14 and Java 3.9.1.

| Symptom | Cause | Fix |
|---|---|---|
| After the expiry, a fenced instance aborted, got a new identity, committed, and fenced its successor | InitProducerId accepted any claimed identity for an unknown id | It answers `PRODUCER_FENCED` if the id's tombstone names another instance. [The first fix](idle-producer-was-fenced.md) fenced every claim |
| After a failover, an id with an expiration of 27 s was forgotten after 6 s | The aging counts the whole period of an id's change in place of the latest period, which is short for a new coordinator | The leader adds the shortfall to the record's expiration. A new replay rule would have had to wait for a feature level |

**Cost.** That of the tombstones.

**Tests.** `TransactionTest.fencedInstanceStaysFencedAfterItsIdHasExpired` and `idDoesNotExpireEarlyAfterFailover`.
