# Open: aborted transactions take heap until their retention

**Found by** a model's review of [the limit on transactions](refused-transactions-filled-their-limit.md), and shown in a unit test.

**Symptom.** A broker refuses new transactions with `POLICY_VIOLATION` once its replicas hold about 35,000 aborted ones at 512 MiB, or 1.7 million with a heap of 4 GiB (computed). Service returns only with retention, compaction or DeleteRecords.

**Cause.** Each takes 48 bytes in a list that is stored whole in every checkpoint, and sent whole in every state snapshot.

No option was built. They were compared on the code:

| Option | Obstacle |
|---|---|
| Pack the list as deltas | It only moves the limit, about sixfold. A start and a rollback decode the stored list into objects, and every checkpoint would grow as much |
| Merge one producer's adjacent aborts | A consumer needs one entry for each marker, and applications that abort also commit in between |
| Forget the oldest | `read_committed` would return aborted records |
| Spill to files, as producer state does | This is the fix. Fetch, compaction, uploads, the comparison of objects and snapshots read the list synchronously, and would each need a read that can wait or fail. A lost file cannot be rebuilt from a compacted log, so it also needs two copies and a repair from peers |

**Test.** `TransactionLogTest.acceptsTransactionsHoweverManyHaveAborted` is expected to fail.
