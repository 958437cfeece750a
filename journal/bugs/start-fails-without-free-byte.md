# `cluster start` stopped all nodes if one disk had no free byte

**Found by** a model-run test of the operator's tools.

**Symptom.** With ACLs, the command timed out and stopped a cluster that acknowledged writes.

**Cause.** The broker could not replace `http-url`, so the launcher asked its previous port. The broker was also fenced, because its WAL could not grow.

**Fix.** The file is overwritten in place if it cannot be replaced. A broker with less than 1 MiB free only has to open its client port.

**Cost.** The command can succeed while that broker is fenced.

**Test.** `OperationReportsTest.startsSecuredClusterWhoseBrokerCannotCreateUrlFile` and `DeploymentTest.startsClusterInWhichOneBrokerHasNoFreeDiskSpace`, which uses a full file system. That test also passes without the 1 MiB rule, so the rule has no test.
