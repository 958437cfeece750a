# A transactional producer outlived a restore, and was not fenced

**Found by** a model-run review of the code, and shown in the simulator.

**Symptom.** An instance that had been fenced after the backup could write again, and a new instance got an epoch that a running one had.

**Cause.** Only an unclean election made a coordinator distrust its stored epochs. A backup of cleanly stopped brokers needs none.

**Fix.** From level 9, `recover-metadata`, which is a step of a restore in place, stores `restoredLeaderEpoch` for each offsets partition. The coordinator treats it [like an unclean election](../transactions-after-unclean-elections.md).
Storing it as the unclean epoch was rejected: elections would then ignore the logs' high watermarks, and so miss a loss of offsets.
The first version did not start the check for orphaned transactions, as a model-run review noticed. In the simulator, a transaction that was newer than the offsets partition's backup then stayed open. `OrphanedTransactions` now uses the same epoch as the coordinator.

**Cost.** No inventory shows whether the brokers were restored too, so running transactional producers must also restart after a recovery of the controllers alone. From then on, a new leader asks the coordinators about transactions that stay open for 500 ms.

**Second fix.** A restore without `recover-metadata`, such as that of a whole `cluster start` directory, had been filed as equal to a restart. But its [disks are copies](../disk-fingerprints.md).
A cleanly stopped broker that registers on a copy now marks each offsets partition that has no leader and lists it in its ELR (`RestoreDetection`). A copy of any other broker already needs an unclean election.
Waiting until all replicas are known to be copies was rejected, because the first one leads alone.

**Third fix.** An id that was last written below level 9 stores no epoch, and was never fenced, because the loss might have preceded that write. `restoredLeaderEpoch` is only stored from level 9, so it is always later, and now fences such an id.
An unclean election of an offsets partition at level 9 had the same gap, and had also erased that epoch. It now sets it.

**Their cost.** Transactional producers must also restart after a stopped cluster has been moved by copying its files. Brokers that move one at a time cause nothing.

**Still open** for a rollback of all volumes in place, and for a backup of brokers that stopped without a controller, whose partitions still name a leader. The first equals a restart in every byte and identifier,
and the fenced producer sends what the current one sends after a restart. The second needs the registration to remember the copy until an election, which was not built. `recover-metadata` covers both.

**Test.** `RestoredTransactionTest`.
