# The repair delay did not start again after an outage if the active controller changed

**Found by** a model-run test of the operator's tools.

**Symptom.** One of two brokers returned after a long outage. A new active controller rebuilt the other's replicas at once.

**Cause.** Only the active controller reset the delays, while it planned.

**Fix.** Every controller resets them when it applies an entry whose predecessor was in an outage.

**Cost.** None.

**Test.** `ReplicaRepairTest.startsTheDelayAgainAfterMassOutageOnStandbysToo`.
