# A dead member blocked its group for a whole session timeout after an outage

**Found by** a model-run test of clients.

**Symptom.** A member was killed while its offsets partition was below its min ISR. The ISR returned 57 s later, with a session timeout of 45 s.
The successor read 45 to 47 s after that (Java with both protocols, librdkafka), and on Kafka 4.4 after 0.5 s.

**Cause.** The log refuses silences below the min ISR. Each failed membership change reverted the partition's groups, which restarted every session from the committed silence of 0.

**Fix.** `LastContacts` carries the times of the last requests across reverts within one leader epoch. A heartbeat or JoinGroup counts also without a shard, and also if it fails.
While the log refuses records or there is no shard, a silence stops at two thirds of the timeout.
So no member is removed less than a timeout after its last request, and each has a third of its timeout, less up to 1 s, after the outage.

**Rejected without a trial.** Carrying the times without that limit: an expired member's removal fails again after each revert, in a loop,
and a live member that could not reach the coordinator is removed the moment that the outage ends. Counting only time with a shard: one uncommitted record leaves the partition without one for the whole outage.

**Cost.** The successor still waits for a third of the timeout, which it does not on Kafka. A live member that sent nothing during a long outage has only that third to return, where it had up to a whole timeout.
A refusal in the last third of a session extends it by up to a third. A new leader epoch still restarts the sessions from the committed silences,
and so does a failed removal for the member that it names, for example at a rebalance timeout.

**Test.** `OutageSessionTest`.
