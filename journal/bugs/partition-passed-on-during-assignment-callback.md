# A partition was passed on while its owner ran its assignment callback

**Found by** a model's review of the code.

**Symptom.** After a coordinator change, a second member got partitions that the first was still adopting, and had never been asked to give up.

**Cause.** A consumer reports new partitions only after its callback, and sends all fields after an error. The fix for a [lost response](lost-heartbeat-response-blocked-partition.md)
took that report as proof that the assignment had not arrived.

**Fix.** A member's assignment stays unchanged until it has reported all its partitions (`UnreportedPartitions`), so a later report without one always acknowledges a revocation.
The wait ends at the member's rebalance timeout, and does not apply to deleted or unsubscribed topics. A coordinator that has no report from a member asks for one, by a retriable error, before it changes the assignment.
Asking once suffices: the next heartbeat has the owned partitions, by the source of Java 4.4.0 and in a trace of librdkafka 2.14.

A first fix delayed the revocation by one heartbeat. A full heartbeat after that still released the partitions, as in Kafka. A Java consumer showed it when its coordinator was killed during a callback of 12 s.

**Cost.** A member that never reports a partition keeps it for its rebalance timeout. After a coordinator change, a member may look up its coordinator once more.

**Test.** `PartitionOwnershipTest`: `passesOnNoPartitionThatItsOwnerIsStillAdopting` and `releasesNoPartitionOnFullHeartbeatDuringAssignmentCallbackAndRevocation`.
