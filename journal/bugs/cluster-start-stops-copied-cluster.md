# `cluster start` stopped the nodes that `confirm-stopped` needs

**Found by** a model-run test of [disk fingerprints](../disk-fingerprints.md).

**Symptom.** The directory of a cluster that had lost power was copied. `cluster start` failed with "broker 1 does not serve", and stopped all nodes, so `confirm-stopped` found no broker.

**Cause.** The offsets topic had only copied replicas, so it waited for an operator, and the launcher waited for its leaders.

**Fix.** If all nodes run at the timeout and a broker reports a leaderless offsets partition, the command names the remedy and leaves them running.

**Rejected.** A confirmation by the launcher itself: free ports on this machine do not show that the copy has all acknowledged records.

**Cost.** Such a start still takes its whole timeout, and fails.

**Test.** `RecoverCommandTest.leavesNodesRunningIfClusterStartFindsOnlyCopies`.

The same test found that the restore procedure said to confirm all brokers, which is refused if one had stopped cleanly, and misses a node's further disks. It now says to confirm the ids that `recover` names.
The refusal stays, because skipping an active broker would report success for one that the operator wrongly believes to be stopped.
