# `rebalance` found no layout although one exists

**Found by** a model-run test of the operator's tools.

**Symptom.** With a cordoned broker that keeps its replicas, the others ended with 41, 41, 41 and 14 replicas. A broker or cell with little disk space was not filled with small partitions
if large ones had been selected for it. The command exited with 1 in both cases, also when repeated.

**Cause.** The shares of brokers and cells included the cordoned broker's replicas, so no other broker counted as overloaded. Within a cell, one large partition could take all of a receiver's space.
Between cells, one that did not fit kept the other partitions of its topic and leader from moving.

**Fix.** `ReplicaQuotas` distributes only the replicas of active brokers, and counts the others for the rack rule. A cell's share includes what its cordoned brokers hold.
If a plan stays outside the tolerance, `CountRebalancer` plans again with up to five size limits for the brokers that are short of space, and keeps the most even result.

**Cost.** Such a plan runs the planner up to eleven times. The search is a heuristic, so it can still miss a layout.

**Test.** `CopySpaceTest.fillsEmptyBrokerWhileCordonedBrokerKeepsItsReplicas`, `balancesCellsAndRacksAroundCordonedBroker` and `fillsSmallDisksWithSmallPartitions`.
`MoveDiskSpaceTest.exitsWithStatusOneAfterItsMovesIfNoLayoutFits` checks the exit status.
