# `rebalance` moved nothing off brokers that were short of space

**Found by** a model-run test of the operator's tools.

**Symptom.** Three brokers were added to three that were filling up. `rebalance` planned no move and reported success.

**Cause.** To keep copies off a full broker, the commands made it inactive in the plan. An inactive broker is no source either.

**Fix.** A full broker stays active, and has no available space.

**Cost.** None.

**Test.** `MovePlannerTest.movesReplicasOffFullBrokersAndNoneOntoThem` and `OperationReportsTest.rebalancesAwayFromFullBroker`.
