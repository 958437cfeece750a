# The retry of a stored batch got a final error

**Found by** a model-run test of requests.

**Symptom.** A default Java producer sent a record just within `message.timestamp.before.max.ms`, and then a current one, while a follower paused for 3 s.
The first was stored but reported as invalid, and the second was stored twice.

**Cause.** The broker validated a batch before the replica could detect a duplicate, and the retry had become too old. After that final error, the producer renumbered its next batch,
which was stored too. A change of `max.message.bytes`, `cleanup.policy` or `compression.type`, or reaching `max.producer.ids.per.client`, also refused the retry.

**Fix.** The header of a refused idempotent batch goes through the leader's sequence check. A duplicate gets its original offset. Any other batch gets its error once the leadership
is confirmed, so that no successor can hold it. A malformed header and a denial by an ACL are still reported at once.

**Cost.** Refusing an idempotent batch takes a round trip to the followers, and the CRC of an oversized one is computed. A broker that does not lead, or is below the min ISR, gives a retriable error instead.

**Test.** `RetryValidationTest`.
