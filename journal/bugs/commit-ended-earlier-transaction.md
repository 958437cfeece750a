# After an unclean election, a commit ended an earlier, aborted transaction

**Found by** a model-run test with librdkafka 2.14 and Java 3.9.1. `recover` elected a replica of the offsets partition that had stopped during a transaction. The producer had aborted that one and sent another. Its commit succeeded, lost all its records, and committed the aborted offsets.

**Cause.** A state from before the election could still end its open transaction. In the original protocol, EndTxn does not tell one transaction of an epoch from the next.

Reading the code showed two siblings in both protocols, which the simulator confirmed. A transaction whose later participants the log had lost was committed without them. An instance whose successor the log had lost got a success for its aborted transaction.

**First fix.** At level 9 that commit gets `PRODUCER_FENCED`, unless its client is Java or has no name and is not KafkaJS. Refusing Java too would lose Flink's pre-committed records after an election that has lost nothing.

**Second fix.** The remaining commits [ask the participants and all running brokers](../transactions-after-unclean-elections.md#the-participants-confirm-a-commit). A transaction of the original protocol without a partition is fenced: it has no records to lose, and its group's partition has often lost the same period.

**Cost.** The open transaction of such a producer is aborted, even if the election has lost nothing. That producer was already fenced at its next transaction.
A checked commit takes one call for each participant and each broker, and waits for their leaders. Neither was timed.

**Still open.** If all partitions of the transaction return to the same time as its coordinator, the surviving replicas equal those after an election that has lost nothing, and so does the request. No check can tell them apart, and the commit succeeds.
An unlisted participant whose replicas are all down is not seen. A commit whose markers were only partly written when the log lost its outcome stays partial.

Two narrowings of those were considered by reasoning, and **neither was built.** A checked commit could wait while any partition has no leader, but the running nodes cannot tell a lost participant from an unrelated partition.
One dead unreplicated partition would then hold Flink's commit until the transaction times out, which loses its records after an election that has lost nothing.
And the coordinator could look for a commit marker before it aborts. That would repair some partial commits, but not all: a partition remembers the markers of four producers, and a group none.

**Tests.** `TransactionTest.refusesCommitOf...ThatMayBeForLostTransaction`. In `TransactionReplicaTest`, the ten cases of `...ItsCoordinatorHasLostIsFenced` and `...DoesNotCommitInPart` failed before the second fix,
the `...LostNothing...` ones check that Flink still commits, and an `@ExpectedToFail` one shows the first open case.
