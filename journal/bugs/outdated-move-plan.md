# `decommission` ran an outdated plan

**Found by** a model-run test of the operator's tools.

**Symptom.** An operator raised a partition to three replicas while its move waited in the queue. The move then took it back to one.

**Cause.** `MoveExecutor` never compared a move's previous replicas with the current ones.

**Fix.** It reads the replicas just before it starts a move, and skips one that no longer matches. Both commands then plan again. The request forbids a change
of the replication factor, which covers the moment between the two.

**Cost.** One description of the affected topics per request.

**Test.** `OperationCommandsTest.skipsMoveWhosePartitionHasChangedSinceThePlan`.
