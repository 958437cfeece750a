# `safe-to-stop` ignored the witnesses

**Found by** a model-run test of the operator's tools.

**Symptom.** It approved one of three controllers together with most brokers. No controller was active afterwards.

**Cause.** DescribeQuorum has no field for witnesses, so the command checked only the majority.

**Fix.** For the client id of these commands, the response lists the witnesses among its nodes. A stop that leaves a bare majority must leave most of them
running. Other clients get the same response as before, because they take every node for a controller.

**Cost.** None.

**Test.** `OperationReportsTest.refusesStopThatLeavesBareMajorityWithoutWitnesses`.
