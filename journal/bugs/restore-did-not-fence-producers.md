# A transactional producer outlived a restore, and was not fenced

**Found by** a model-run review of the code, and shown in the simulator.

**Symptom.** An instance that had been fenced after the backup could write again, and a new instance got an epoch that a running one had.

**Cause.** Only an unclean election made a coordinator distrust its stored epochs. A backup of cleanly stopped brokers needs none.

**Fix.** From level 9, `recover-metadata`, which is a step of a restore in place, stores `restoredLeaderEpoch` for each offsets partition. The coordinator treats it [like an unclean election](../transactions-after-unclean-elections.md).
Storing it as the unclean epoch was rejected: elections would then ignore the logs' high watermarks, and so miss a loss of offsets.
The first version did not start the check for orphaned transactions, as a model-run review noticed. In the simulator, a transaction that was newer than the offsets partition's backup then stayed open. `OrphanedTransactions` now uses the same epoch as the coordinator.

**Cost.** No inventory shows whether the brokers were restored too, so running transactional producers must also restart after a recovery of the controllers alone. From then on, a new leader asks the coordinators about transactions that stay open for 500 ms.

**Still open** for a restore without `recover-metadata`, such as that of a whole `cluster start` directory. To the coordinator it equals a restart of all nodes.

**Test.** `RestoredTransactionTest`.
