# A committed transaction lacked a batch that was taken for a duplicate

**Found by** a model-run check of recorded histories: 2 of 34,461 commits of a Java 3.9.1 producer under faults were visible only in part.

**Cause.** A batch was stored, but timed out at the client during `commitTransaction`. The client aborted without raising its epoch, and gave that
sequence to the first batch of its next transaction. The leader acknowledged that batch as a duplicate, with the offset of the aborted record.

**Fix.** A transactional batch is a duplicate only of a batch in its producer's open transaction. Any other repeated sequence is out of order.
That includes a retry older than the last five batches, whose offset is unknown: `DUPLICATE_SEQUENCE_NUMBER` counts as a success.

**Wrong guess:** that the client then raises its epoch. If the error arrives during `commitTransaction` it does not, and each further attempt fails until the application creates a new producer.

**Not chosen:** storing the batch. A delayed retry of the aborted batch looks the same, and would be committed with the next transaction.

**Test.** `TransactionAdmissionTest.acknowledgesNoBatchAsDuplicateOfAnEndedTransaction`.
