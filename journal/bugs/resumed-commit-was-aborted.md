# A resumed commit was acknowledged, and aborted in one partition

**Found by** a model-run test on real processes, with Java 4.2.0 and a producer that is resumed as Flink does it.

**Symptom.** A transaction of `transaction.version=2` was open while `recover` elected a complete replica of one of its partitions. The resumed commit succeeded, but that partition hid its records if it had no part in the id's previous transaction.

**Cause.** A resumed producer has negotiated no version, so its commit keeps the epoch. The leader took equal epochs for the original protocol, where the previous marker is always written, and so [its absence for a lost abort](later-commit-includes-aborted-transaction.md).

**Fix.** At level 9, the coordinator stores whether a transaction reuses its predecessor's epoch, and sends that with a commit marker (`CommittedEpoch`). Open batches of an epoch that has had only one transaction cannot belong to an earlier one.
At level 8, a previous marker of an earlier epoch shows version 2.

**Options that were not built.** Writing the previous marker in version 2 too needs no format, but costs a marker for each transaction and partition that the last one has skipped, and moves Java 4's offsets.
A new epoch for the resumed commit needs the same stored flag, and changes what an old EndTxn version does.

**Cost.** One boolean in an id's state and in a marker's call.

**Still open at level 8.** A partition without any marker of the producer cannot tell this transaction from an aborted first one of the original protocol, and aborts it.

**Tests.** `TransactionReplicaTest.resumedCommitOfVersion2SurvivesUncleanElection` and `TransactionAdmissionTest.resumedCommitIncludesTransactionAfterMarkerOfEarlierEpochAtLevel8`.
