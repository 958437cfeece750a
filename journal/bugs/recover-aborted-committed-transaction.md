# During an upgrade, a `recover` that lost nothing aborted a committed transaction

**Found by** a model-run test, with librdkafka 2.14 on real processes.

**Cause.** After an unclean election, a leader took the absence of the previous transaction's marker as proof that the open transaction was an earlier one. Leaders of 0.7.0 do not write that marker.

**Fix.** The rule applies only at level 8, and to a commit that began at level 9, which its coordinator states. Below level 8, a batch that may continue such a transaction is refused, so its producer aborts.
Recording the level at which each leader epoch began was not built: it needs metadata for every partition.

**Cost.** Below level 8, and for a transaction that spans the raise to level 9, [a later commit can again include an aborted transaction](later-commit-includes-aborted-transaction.md).
At level 8, a transaction that has stayed open since a leader of 0.7.0 can still be aborted.

**Tests.** `TransactionAdmissionTest.absentMarkerProvesLossOnlyIfEveryLeaderWritesIt` and `refusesBatchThatMayContinueTransactionOfEarlierRelease`.
