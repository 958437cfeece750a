# `decommission` called a broker cordoned that was not

**Found by** a model-run test of the operator's tools.

**Symptom.** A broker that returned during its moves was reported as "empty and cordoned", and then received the only replicas of a new topic.

**Cause.** The cordon was set once, and only a running broker can be given one.

**Fix.** Each round sets it, and the command ends only if every running broker had it before the last check.

**Cost.** None.

**Test.** `OperationReportsTest.cordonsBrokerThatReturnsDuringItsDecommission`.
