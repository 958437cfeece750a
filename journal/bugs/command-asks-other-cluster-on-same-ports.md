# `cluster remove-node` asked another cluster on the same ports

**Found by** a model-run test. With one directory stopped and another running on its ports, `remove-node` learned that the broker had no replicas, and deleted the only copy of 100 records.

**Cause.** The guard compared only the controllers' addresses, and the other commands with `--dir` had none.

**Fix.** `ClusterProcesses.checkPortsOwned` refuses if a stopped node's port accepts connections while nothing locks its data directory. Every command that takes its servers from `--dir` runs it.
Ids alone would not do, because a copy has those of its original. The commands that stop or delete nodes also compare the cluster id, for a cluster on other machines.

**Test.** `LauncherReportsTest.refusesToAskCopyOnSamePortsOrToUndoRestore`.
