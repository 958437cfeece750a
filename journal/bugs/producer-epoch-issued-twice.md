# After `recover`, a coordinator issued producer epochs and transaction numbers again

**Found by** a model-run test, with librdkafka 2.14 and Java 3.9.1 and 4.4.0 on real processes.

**Symptom.** The elected log of an offsets partition lacked an id's last changes. A restarted producer's batches counted as retries of abandoned ones, which its commit made readable.
Its commit also applied an abandoned transaction's offsets. With Java 4, every new instance was refused, because the partitions knew far higher epochs.

**Cause.** `TransactionCoordinator` continued from the stored epoch and number.

**Fix.** [A new producer id, and an abort of what the old one left open](../transactions-after-unclean-elections.md).

**Cost.** Running transactional producers of that offsets partition must restart, even if the election lost nothing. An id stores up to 6 more bytes at level 9.

**Tests.** `TransactionTest.issuesNewProducerIdAfterUncleanElection` and `runningInstanceCanOnlyEndItsOpenTransactionAfterUncleanElection`, and `TransactionReplicaTest.abandonedTransactionThatItsCoordinatorHasLostIsAborted`.
