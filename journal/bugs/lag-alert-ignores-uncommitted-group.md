# The example lag alert ignored groups without commits

**Found by** a model-run test that followed the manual.

**Symptom.** `QuorumlogConsumerLagGrowing` could not fire for a group that had never committed.

**Cause.** Such a group's lag is `NaN` and its lower bound 0. No rule used the upper bound.

**Fix.** The rule also fires on a large and growing upper bound.

**Cost.** It also fires for a subscribed group that stores its offsets elsewhere, which the operator has to exclude.

**Test.** `MonitoringTest.alertsOnBacklogOfGroupWithoutCommits`.
