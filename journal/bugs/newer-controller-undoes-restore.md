# A controller that a restore had left out undid it

**Found by** a model-run test. The manual said that such a node halts. It won the election instead, and the brokers deleted the restored log of a topic that its metadata had deleted.

**Cause.** To the quorum, a restore of all other nodes looks like a rollback of most disks, which it must repair from the intact one. Nothing stated the operator's intent.

**Fix.** A restore in place now ends with `recover-metadata` on the restored directories. Its image has a higher Raft epoch than any node has reached and none of the later entries, so a newer
controller halts, and `build` names a broker without an inventory. In a cluster directory, `PartialRestoreCheck` also makes `cluster start` refuse before any node runs.

**Rejected.** Installing the image only on the controllers: in the simulator a broker fetched the newer controller's entries before that halted, and then exited.
Halting a controller whose committed entries most voters and witnesses lack: it may hold the last copy of them, and the others would go on with outdated ISRs.

**Limit.** Nodes that are started by other means, without the recovery step, still follow the newer controller. A directory with a single controller is not checked.

**Why no rule removes the first limit.** Compare two histories of five controllers. In one, an operator restores all nodes but controller A. In the other, the same disks are rolled back by a fault, and A has every change.
Every disk and every message is equal. The first requires that A yields. The second requires that A prevails: [the guarantees](../../docs/guarantees.md#controllers) promise a repair of up to four faulty controller disks,
and the brokers cannot break the tie, because that repair may complete before any of them has started. The argument is model-written and not machine-checked.

| Further evidence | Why not |
|---|---|
| The files are a copy, by their inodes or their volume | So is an old disk that is put back by mistake, and such a node must catch up |
| A mark that a clean shutdown leaves in the backup | Every old disk of a cleanly stopped node has it too |
| A mark that the restore leaves | That is what `recover-metadata` installs. An operator who omits this step omits any other |

The archives are unchanged, so the restore can be repeated.

**Tests.** `DivergedMetadataTest.haltsControllerThatRestoreHasLeftOut` and `LauncherReportsTest.refusesToAskCopyOnSamePortsOrToUndoRestore`.
