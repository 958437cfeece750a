# A coordinator change failed each open KafkaJS transaction

**Found by** two model-run tests, in 8 of 8 runs with a preferred election or a clean shutdown.

**Cause.** A new coordinator cannot know which connections a transaction has used, so it closes an EndTxn or TxnOffsetCommit from any connection that is older than itself.
That assumes a retry. KafkaJS sends both on its shared connection, and repeats neither.

**A fix that was undone** (7ce34d3d). For KafkaJS, such a request waited 300 ms, and was dropped only if its client had closed the connection.
The same wait [let a late offset commit through](pooled-connections-lose-commits.md) in the simulator. A late EndTxn would commit a part of the next transaction, which is worse than an abort.

**Not chosen.** A retriable error would prove that the client is alive, but KafkaJS does not retry that either. An earlier request since the takeover is no proof, because it can be delayed too.

**Fix.** KafkaJS's EndTxn is accepted after [a probe](../connection-probes.md). It cannot be late in any case: after a failed EndTxn, that producer stays in its committing state and begins no transaction. The probe protects a client that only looks like KafkaJS.
Its TxnOffsetCommit can be late on an open connection. But KafkaJS looks up the coordinator before each one, so only a connection that was open during this broker's previous leadership is closed.

**Cost.** About 340 ms for the first EndTxn after a change. A transaction still fails if it sends offsets both before and after its group returns to an earlier coordinator.

**Tests.** `KafkaJsTransactionTest`, and `TransactionTest.delayedOffsetOfKafkaJsDoesNotReplaceOneThatAnInterimCoordinatorHasStored`.
