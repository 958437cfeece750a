# `cluster start` revived a decommissioned node

**Found by** a model's review of the code.

**Symptom.** After `cluster stop-node` and a `decommission` that unregistered the broker, the next `cluster start` started it again. It registered without its cordon, and could receive the replicas of new topics.

**Cause.** The launcher started every node of its manifest, which `decommission` does not change.

**Fix.** `DecommissionedNodes` replays the latest metadata log of the machine's controllers, or else of its brokers. A stopped node is skipped, with a message, if none of its brokers is registered or has a replica,
and its own log is not newer and shows that it was registered. So an interrupted first start, an emptied disk and an unregistered broker with replicas still start. `cluster start-node` starts any node.

**Regression.** A model-run test found that `cluster status` then showed the skipped node as `stopped` and exited with 1. It now applies the same rule, shows `decommissioned`, and leaves that node out of its exit status.

**Rejected.** A marker that `decommission` writes misses `--bootstrap-server` and other machines. Asking the cluster needs running nodes and credentials. Refusing the registration would block the return of an unregistered broker with the last copy of a partition.

**Limit.** If no other node of the machine has run since the unregistration, the node starts as before.

**Cost.** `cluster start` and `cluster status` replay one metadata log if a broker is stopped.

**Test.** `DecommissionTest.startsClusterWithoutDecommissionedNode` and `startsUnregisteredBrokerThatHasReplica`.
