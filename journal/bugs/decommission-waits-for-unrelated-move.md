# `decommission` waited for unrelated reassignments

**Found by** a model that read the code.

**Symptom.** A stuck move between other brokers kept the command from ending.

**Cause.** `MoveExecutor` waited for every reassignment in the cluster.

**Fix.** `decommission` waits only for those that involve its brokers. `rebalance` waits for all, because its plan counts them at their targets.

**Cost.** None.

**Test.** `OperationCommandsTest`.
