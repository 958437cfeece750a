# A LeaveGroup behind a parked JoinGroup was discarded, and stalled its group

**Found by** a model-run test with Java 3.9.1 and 4.4.0, without a fault. Kafka does not have it.

**Symptom.** A member closed while its JoinGroup waited for a busy member. It got partitions, and kept them for a session timeout. With members that live for seconds, each such wait caused the next, and groups read nothing for up to 238 s.

**Cause.** A connection's requests start in order, and those that still wait 5 s after a disconnect are discarded. The JoinGroup stayed parked, and counted as joined.

**Fix.** At a disconnect, a parked JoinGroup or SyncGroup ends at once if a LeaveGroup waits behind it.
The first version ended it for any waiting request. A model-run test then killed a cooperative librdkafka member with an asynchronous commit behind its JoinGroup: it no longer counted as joined, and blocked its group for 43 s (Kafka: 0.3 s).
A parked Fetch already ends so. The other waits are for the log, the controllers or a probe, and have their own timeouts. A classic member of a `consumer` group parks nothing.

**Test.** `ParkedJoinTest`.
