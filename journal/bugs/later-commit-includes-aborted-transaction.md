# After an unclean election, a later commit included an aborted transaction

**Symptom.** A replica had a transaction's records but not its abort marker, and `recover` elected it. The producer's next commit marker ended that open transaction, so `read_committed` consumers got the aborted records.
Found with librdkafka 2.14 on real processes, and then staged in the simulator for both protocol versions.

**Cause.** A marker ends whatever its producer has open in the partition. The log does not store the open transaction's number.

**Fix, for `transaction.version=2`.** A transaction's marker has at most the epoch after that of its batches. A commit marker with a higher one proves that a marker was lost, so the leader first aborts the open transaction.
Its real outcome is unknown. Hiding committed records is a loss that the operator has accepted, and showing aborted ones is not. A batch of a later epoch was already refused.

**Fix, for the original protocol.** Its transactions share one epoch, so the last option gives each a number:

| Option | Result |
|---|---|
| Abort all open transactions at an operator's election | Not built. It loses committed records if the elected log was complete and their marker was still pending, as after any `recover-metadata` |
| After such an election, refuse batches that continue an inherited transaction | Not built. It misses a commit marker whose own batches were lost too |
| Write the previous marker before each transaction that does not follow it directly | Built. It costs up to one marker per transaction and partition, and no round trip. The cost was not measured |

The leader compares that number with a commit marker's, and with a new verification before it continues the transaction. It does so only for a transaction that began before an unclean election.
That had no feature level at first, and so [aborted a transaction of an earlier release](recover-aborted-committed-transaction.md).

**Fix, for an id's first transaction.** No marker precedes it, because its records would then not start at offset 0. So the leader could not tell its protocol, and took a commit marker of the next epoch for its own, as it is in version 2.
That needed a first transaction that is aborted, a restart, and a second one whose records are lost while its marker is pending. At level 9, the coordinator names the epoch of the batches that it commits.

**Tests.** Both `laterCommit...` tests of `TransactionReplicaTest` failed before their fixes. `ongoingTransactionSurvivesUncleanElection` checks that nothing else is aborted, and `commitOfRestartedProducerWhoseBatchesAreLostExcludesItsFirstTransaction` failed before the last fix.
`spec/markers.pml` fails without the additional marker, and without the new verification.
