# Open: a coordinator change fails each open KafkaJS transaction

**Found by** two model-run tests, in 8 of 8 runs with a preferred election or a clean shutdown.

**Cause.** A new coordinator cannot know which connections a transaction has used, so it closes an EndTxn or TxnOffsetCommit from any connection that is older than itself.
That assumes a retry. KafkaJS sends both on its shared connection, and repeats neither.

**A fix that was undone** (7ce34d3d). For KafkaJS, such a request waited 300 ms, and was dropped only if its client had closed the connection.
The same wait [let a late offset commit through](pooled-connections-lose-commits.md) in the simulator. A late EndTxn would commit a part of the next transaction, which is worse than an abort.

**Not chosen.** A retriable error would prove that the client is alive, but KafkaJS does not retry that either. An earlier request since the takeover is no proof, because it can be delayed too.

**Test.** `KafkaJsTransactionTest.commitsOnConnectionThatIsOlderThanTheCoordinator` is expected to fail.
