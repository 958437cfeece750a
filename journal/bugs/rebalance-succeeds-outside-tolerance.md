# `rebalance` reported success outside its tolerance

**Found by** a model-run test of the planner with random layouts.

**Symptom.** Of six brokers in three racks on three hosts, three stayed empty. Mixed replication factors missed the tolerance too. The command exited with 0.

**Cause.** The planner replaced one member of a copyset at a time. Where a host has brokers of two racks, each such step can repeat a rack or host. Nothing checked the result.

**Fix.** A broker that is still below the tolerance receives whole partitions, together with the emptiest brokers of other racks and hosts. The planner remains a heuristic,
and some layouts have no solution. So the command lists each cell and broker that its plan leaves outside the tolerance, and exits with 1.

**Cost.** Such a move can copy every replica of a partition.

**Test.** `MovePlannerTest.fillsEmptyBrokersThatOnlyAWholeCopysetCanMoveTo`, `balancesLeadersOfMixedReplicationFactorsWhereEachHostHasTwoRacks` and `describesBrokerAndCellThatStayOutsideTolerance`.
