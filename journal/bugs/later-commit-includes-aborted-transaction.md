# After an unclean election, a later commit included an aborted transaction

**Symptom.** A replica had a transaction's records but not its abort marker, and `recover` elected it. The producer's next commit marker ended that open transaction, so `read_committed` consumers got the aborted records.
Found with librdkafka 2.14 on real processes, and then staged in the simulator for both protocol versions.

**Cause.** A marker ends whatever its producer has open in the partition. The log does not store the open transaction's number.

**Fix, for `transaction.version=2`.** A transaction's marker has at most the epoch after that of its batches. A commit marker with a higher one proves that a marker was lost, so the leader first aborts the open transaction.
Its real outcome is unknown. Hiding committed records is a loss that the operator has accepted, and showing aborted ones is not. A batch of a later epoch was already refused.

**Open, for the original protocol.** Its transactions share one epoch. None of these options was built:

| Option | Limit |
|---|---|
| Abort all open transactions at an operator's election | It loses committed records if the elected log was complete and their marker was still pending |
| After such an election, refuse batches that continue an inherited transaction | Safe, but it misses a commit marker whose own batches were lost too |
| Write the previous marker before each transaction that does not follow it directly, so that the open transaction's number is known | Exact. It costs up to one marker per transaction and partition, and needs a feature level to tell such transactions from older ones |

**Tests.** `TransactionReplicaTest.laterCommitExcludesTransactionWhoseAbortMarkerAnElectionHasLost` failed before the fix. Its counterpart for the original protocol is expected to fail.
