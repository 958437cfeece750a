# One broker without `metadata/` blocked the election of intact replicas

**Found by** a model-run test of elections.

**Symptom.** Broker 3 failed permanently and left the ISR. Later brokers 1 and 2 lost power, and broker 1 also lost its `metadata/` directory. Both returned with complete logs,
and the controllers had lost nothing. The partition stayed leaderless and waited for broker 3. A recorded commit bound likewise no longer proves a log complete.

**Cause.** `Registrations` took a broker's missing metadata log as evidence that the controllers had lost entries. The
[bounds of its partitions became outdated](lost-metadata-keeps-commit-bound.md), so their elections waited for every replica.

**Fix.** The active controller notes the brokers that have applied an entry of its epoch (`ConsistentObservers`). They hold no lost entry, or they would have halted.
A partition keeps its bound if the registering broker and all its candidates are among them.

**What remains.** After a controller election, that evidence is missing for the brokers that are already down, and for the others until the next metadata entry and position checkpoint.
The partition then needs all its replicas or `recover`. Storing the evidence would be unsafe, because a rollback would restore it too.

**Cost.** None.

**Test.** `BrokerWithoutMetadataTest.electsEligibleReplicaWithoutFormerMemberIfOneBrokerLosesMetadata` and `electsReplicaByCommitBoundIfOneBrokerLosesMetadata`.
`LostMetadataTest.electsNoReplicaThatTheRestoredControllersHadElected` checks a real loss.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
