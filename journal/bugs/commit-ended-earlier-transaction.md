# After an unclean election, a commit ended an earlier, aborted transaction

**Found by** a model-run test with librdkafka 2.14 and Java 3.9.1. `recover` elected a replica of the offsets partition that had stopped during a transaction. The producer had aborted that one and sent another. Its commit succeeded, lost all its records, and committed the aborted offsets.

**Cause.** A state from before the election could still end its open transaction. In the original protocol, EndTxn does not tell one transaction of an epoch from the next.

**Fix, in part.** At level 9 that commit gets `PRODUCER_FENCED`, unless its client is Java or has no name and is not KafkaJS. Refusing Java too would lose Flink's pre-committed records after an election that has lost nothing.

**Cost.** The open transaction of such a producer is aborted, even if the election has lost nothing. That producer was already fenced at its next transaction.

**Still open** for Java with the original protocol, and for unnamed clients. The coordinator should ask the participants for the producer's last marker, which needs a new `LeaderCall`. That was not attempted.

**Tests.** `TransactionTest.refusesCommitOfLibrdkafkaThatMayBeForLostTransaction`, and the `@ExpectedToFail` one for Java.
