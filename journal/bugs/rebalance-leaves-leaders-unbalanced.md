# `rebalance` gave an added broker 182% of its share of leaders

**Found by** a model-run test of the operator's tools.

**Symptom.** With mixed replication factors, leader counts of 110, 110, 110 and 0 became 64, 56, 60 and 150.

**Cause.** The planner preferred moves that add no peer, so it filled the receiver with single replicas, which it must all lead. Between cells it had the same mistake, and stopped at a topic that was larger than the excess.

**Fix.** If the first plan misses the tolerance, each replication factor is spread by itself, and a large topic moves in part. `CopysetBuilder` also tries other second members if its first choice leaves no third with a new rack and host.

**Cost.** Such a plan may copy more data. Two cells with different replication factors are tested to 20%, because the tolerances of a cell and of its brokers add up.

**Test.** `MovePlannerTest`.
