# A producer expired inside its open transaction

**Found by** a model-run test, with a `producer.id.expiration.ms` below the time between two batches of a transaction. librdkafka failed with a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`, and Kafka commits.

**Cause.** The expiry ignored open transactions, and the leader takes an unknown producer with an open transaction for one with missing batches.

**Fix.** The expiration counts only up to the start of the broker's oldest open transaction. Exempting single producers would not cover producer files, which expire whole.
Accepting the unknown producer would let a transaction commit without a batch, or with one twice.

**Cost.** An open transaction delays the expiry of a broker's other producers by its age, and a hanging one until it is aborted.

**Test.** `TransactionLogTest.producerExpiresOnlyAfterItsTransactionHasEnded`.
