# A lost heartbeat response left a partition without a consumer

**Found by** a model-run test of cases from public bug reports.

**Symptom.** A `consumer` group stayed in `Reconciling` for five minutes, and then evicted a healthy member.

**Cause.** The member never learned of a partition, and was then asked to give it up. Its assignment did not change, so it never reported again.

**Fix.** A revocation starts only if the request does not show that the member lacks those partitions, as in Kafka.

**Cost.** None.

**Test.** `PartitionOwnershipTest.passesOnPartitionsWhoseAssignmentNeverReachedTheirOwner`.
