# A partition was passed on while its owner ran its assignment callback

**Found by** a model's review of the code.

**Symptom.** After a coordinator change, a second member got partitions that the first was still adopting, and had never been asked to give up.

**Cause.** A consumer reports new partitions only after its callback, and sends all fields after an error. The fix for a [lost response](lost-heartbeat-response-blocked-partition.md)
took that report as proof that the assignment had not arrived.

**Fix.** If the request has the epoch of the assignment, the member gets that assignment again, and the revocation starts with its next heartbeat.

A full heartbeat that follows the revocation, still within the same callback, has the same bytes as the repeated acknowledgement of that revocation. It releases the partitions,
as in Kafka, and so does a second full heartbeat in a row. The member has been given no record of them by then.

**Cost.** One more heartbeat, after 200 ms.

**Test.** `PartitionOwnershipTest.passesOnNoPartitionThatItsOwnerIsStillAdopting`. The open case, `releasesNoPartitionOnFullHeartbeatDuringAssignmentCallbackAndRevocation`, is expected to fail.
