# A controller that a restore had left out undid it

**Found by** a model-run test. The manual said that such a node halts. It won the election instead, and the brokers deleted the restored log of a topic that its metadata had deleted.

**Cause.** To the quorum, a restore of all other nodes looks like a rollback of most disks, which it must repair from the intact one. Nothing stated the operator's intent.

**Fix.** A restore in place now ends with `recover-metadata` on the restored directories. Its image has a higher Raft epoch than any node has reached and none of the later entries, so a newer
controller halts, and `build` names a broker without an inventory. In a cluster directory, `PartialRestoreCheck` also makes `cluster start` refuse before any node runs.

**Rejected.** Installing the image only on the controllers: in the simulator a broker fetched the newer controller's entries before that halted, and then exited.
Halting a controller whose committed entries most voters and witnesses lack: it may hold the last copy of them, and the others would go on with outdated ISRs.

**Limit.** Nodes that are started by other means, without the recovery step, still follow the newer controller. A directory with a single controller is not checked.

**Tests.** `DivergedMetadataTest.haltsControllerThatRestoreHasLeftOut` and `LauncherReportsTest.refusesToAskCopyOnSamePortsOrToUndoRestore`.
