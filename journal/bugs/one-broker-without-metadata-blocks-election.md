# Open: one broker without `metadata/` blocks the election of intact replicas

**Found by** a model-run test of elections.

**Symptom.** Broker 3 failed permanently and left the ISR. Later brokers 1 and 2 lost power, and broker 1 also lost its `metadata/` directory. Both returned with complete logs,
and the controllers had lost nothing. The partition stayed leaderless and waited for broker 3. A recorded commit bound likewise no longer proves a log complete.

**Cause.** `Registrations.hasDiscardedHistory` takes a broker's missing metadata log as evidence that the controllers have lost entries. The
[bounds of its partitions become outdated](lost-metadata-keeps-commit-bound.md), so their elections wait for every replica.

**Fix.** None has been attempted. The controllers need evidence that distinguishes this case from a loss of their own entries, after which an election without every replica can lose acknowledged records.

**Cost.** Availability only: the partition needs all its replicas or `recover`.

**Test.** `LostMetadataTest.electsEligibleReplicaWithoutFormerMemberIfOneBrokerLosesMetadata` is marked as expected to fail. Its control is `electsEligibleReplicaWithoutFormerMemberIfNoMetadataIsLost`.
