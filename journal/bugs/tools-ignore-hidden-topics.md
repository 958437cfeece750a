# The operator's commands ignored topics that an ACL hides

**Found by** a model-run test of the operator's tools.

**Symptom.** `safe-to-stop` approved, and `decommission` called empty, a broker with the only replica of a topic that the user could not describe.

**Cause.** `ClusterState` listed the topics by Metadata, which omits those topics.

**Fix.** It lists them by ListConfigResources, which is authorized on the cluster and complete. Describing a hidden topic then fails, and the command names it.

**Cost.** `safe-to-stop`, `rolling-restart` and `recover --dry-run` now need DescribeConfigs on the cluster, as `rebalance` and `decommission` already did.

**Test.** `SecuredLaunchTest.startsClusterWhoseOnlyListenerNeedsTlsAndSasl`.
