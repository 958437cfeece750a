# A commit reported `PRODUCER_FENCED` although it had succeeded

**Found by** a model-run test on real processes. After `recover` had elected complete replicas of all partitions, `commitTransaction` of Flink's resumed producer (Java 4.2.0) threw `ProducerFencedException`, and its records were readable.

**Cause.** After an unclean election, an id's state can only end its open transaction. Two requests that belong to a successful commit of the original protocol were fenced too:

| Request | When |
|---|---|
| A repeated EndTxn | Its response was lost. This was the first guess, and the simulator confirmed it, but its fix did not change the test's result |
| InitProducerId with the producer's identity | A Java 4 producer learns of `transaction.version=2` during the transaction. It then asks for a new epoch, and reports that result as the commit's. The client's debug log showed this |

**Fix.** A commit that [the participants have confirmed](commit-ended-earlier-transaction.md) increments the epoch in both protocols, so `previousProducer` identifies both requests. InitProducerId returns that epoch without a change, so the next transaction is still fenced.
A stored flag would have needed a new format.

**Cost.** None for the producer, which the election has fenced anyway.

**Test.** `TransactionReplicaTest.repeatedCommitSucceedsAfterElectionThatLostNothing`.
