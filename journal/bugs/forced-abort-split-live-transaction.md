# The documented cure for a hanging transaction split a live one

**Found by** a model-run test, with Kafka's `find-hanging` and librdkafka 2.14 on real processes.

**Symptom.** `find-hanging` listed an open transaction with old timestamps. After the abort, the producer's commit was acknowledged, and only one of its two topics had the record.

**Cause.** ListTransactions omitted the id without an error, if its offsets partition had no leader or moved during the listing. The forced abort checked nothing.

**Fix.** At level 9 the leader [asks all coordinators](../transactions-after-unclean-elections.md) before it aborts. ListTransactions waits for current metadata, and fails while an offsets partition has no leader.
No broker can close the remaining gap in a listing: the client asks the new coordinator before the move, and the old one after it.

**Cost.** A forced abort needs every offsets partition.

**Tests.** `TransactionReplicaTest.forcedAbortIsRefusedWhileACoordinatorHasTheTransactionOrIsUnavailable`, and `TransactionTest.listsNoIdsWhileAnOffsetsPartitionHasNoLeader`.
