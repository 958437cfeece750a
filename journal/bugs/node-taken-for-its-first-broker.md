# The commands took a node for the broker of its first disk

**Found by** a model-run test of 0.8.0 on nodes with two disks. The project's own fault tools had not noticed, because they signalled only the supervisor and emptied only the first directory.

| How it showed | Cause |
|---|---|
| `cluster remove-node` stopped a second disk's broker that had sole replicas, and deleted them if the first entry of `log.dirs` was empty | It checked the broker with the node's id, and deleted the first directory that was listed |
| `cluster stop` reported success while a suspended broker held its lock | Only the supervisor was signalled, it killed no child, and only the first lock was checked |
| `cluster start` killed the cluster once a node's first disk was retired | It waited for the node's own id and port |
| `add-node --role controller` was refused, and could choose a used port | Derived broker ids counted as controller ids, and derived ports not at all |
| `upgrade NODE_ID` overlooked a second disk's unreplicated partition | It read only the listed brokers |
| One failed disk blocked a rollback | Its silent broker counted as outdated, and was awaited after each restart |
| A restarted broker ran on the directory of a list that the supervisor had refused | Each process read `log.dirs` from the file again |
| Beside a failed disk, one crash ended the node | The supervisor exited whenever no process ran |

**Fix.** `DirectorySettings.listEntries` derives the ids, directories and ports of a node's brokers, for the supervisor, each broker and the launcher.
`ClusterDirectory.getDataDirectory` takes a broker id, and fails for one without a directory. A kill, a pause and a stop reach every broker, and `verify` empties, copies and damages every directory.
The supervisor passes its accepted list to each process, kills one that outlasts the shutdown, and exits only once every broker has failed to start.
`upgrade` leaves out a broker that does not answer beside an active one of its node, and `rolling-restart` names one that stays fenced.

**Rejected.** Making `cluster start` fail as a whole for one disk: a failed disk would then keep the cluster down. Searching all processes for brokers whose supervisor is gone:
those stop by themselves, and the lock check reports one that does not.

**Limit.** A rollback runs the previous release's command, so one to 0.8.0 still stops at a failed disk: `decommission` that disk's broker first.

**Cost.** A signal to a node with several directories first reads the process table.

**Tests.** `SeveralDisksTest.stopsAndRemovesAllBrokersOfNode` and `restartsBrokerBesideFailedDiskAndRefusedList`; `PreviousReleaseTest.upgradesNodeWithSecondDiskAsWhole`.
