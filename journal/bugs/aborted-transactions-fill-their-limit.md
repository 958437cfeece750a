# Partly fixed: aborted transactions take heap until their retention

**Found by** a model's review of [the limit on transactions](refused-transactions-filled-their-limit.md), and by a model-run test in which four attempts of one transaction of 13,000 partitions disabled all transactions.

**Symptom.** A broker refused new transactions with `POLICY_VIOLATION` once its replicas held about 35,000 aborted ones at 512 MiB. Service returned only with retention, compaction or DeleteRecords.

**Cause.** Each took 48 bytes in a list that is stored whole in every checkpoint, and sent whole in every state snapshot.

**Fix.** `AbortedTransactions` holds the same list losslessly, as varint differences in blocks of about 256 bytes. Entries that repeat at a fixed distance are one `AbortedRun`, so the equal attempts of one producer take no further memory.
Level 9 stores the blocks in checkpoints and charges their size. Below it each entry is still charged 48 bytes, because a start and a rollback decode them into objects. A snapshot unpacks one chunk at a time.

**Still open.** Irregular aborts take about 6 bytes each, so they reach the limit about eight times later, and it still lasts until retention.

| Option | Obstacle |
|---|---|
| Merge one producer's adjacent aborts | A consumer needs one entry for each marker, and applications that abort also commit in between |
| Forget the oldest | `read_committed` would return aborted records |
| Remove the aborted records, as compaction does | `read_uncommitted` consumers would lose them |
| Derive the entries from the markers in a response | A response can end before a marker, and a damaged marker would expose its records |
| Spill blocks to files | The only option without a limit. It was designed on the code and not built, for the reasons below |

Fetch, compaction, uploads, the comparison of objects, snapshots and `dump` would each need a read that can wait or fail. That is only laborious, but two rules would have to change as well:

- A follower gets all entries in a snapshot before their batches, so it would have to spill entries above its log's end. A restarted or abandoned snapshot reopens transactions from exactly those entries, in a step that the event loop, the checkpoint worker and recovery all replay without I/O.
  So the entries would have to travel with their batches instead, which changes what protects a copy of a compacted log.
- A lost file cannot be rebuilt from a compacted log, and a patch carries no entries. It needs two copies, scrubbing and a kind of damage with its own repair.

Spilling without the first change would replace the refusal with a new follower that runs out of memory.

**Cost.** An abort marker encodes one block again, and a read below the last abort decodes a part of one. Checkpoints of level 9 have a new component.

**Tests.** `AbortedTransactionsTest` compares the blocks with a list. `TransactionLogTest` has `repeatedAttemptsOfOneTransactionTakeNoFurtherMemory`, `keepsPackedTransactionsUpToTheLimitThroughRestartAndCopy`
and `raisedLevelReturnsTheMemoryThatARollbackWouldNeed`. Its `acceptsTransactionsHoweverManyHaveAborted` is expected to fail.
