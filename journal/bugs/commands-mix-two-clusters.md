# Commands checked one cluster and acted on another

**Found by** a model-run test of the operator's tools, as a lead from reading.

**Symptom.** With `--bootstrap-server`, `rolling-restart` and `remove-node` asked that cluster, and then stopped or deleted the nodes of the default `--dir`.
`remove-node` also missed a topic that was created between its count and the stop.

**Cause.** Nothing related the two options, and the replicas were counted once.

**Fix.** The commands refuse unless the cluster has a controller that the directory's files name. `remove-node` counts again after the stop, over all topics.

**Cost.** None.

**Test.** `LauncherReportsTest.refusedCommandsChangeNothing`. The second count has no test of its race.
