# Open: `rebalance` finds no layout although one exists

**Found by** a model-run test of the operator's tools.

**Symptom.** With a cordoned broker that keeps its replicas, the others end with 41, 41, 41 and 14 replicas. With ten partitions that do not fit on an empty broker, it is not filled with
the fifteen empty ones. The command exits with 1 in both cases, also when repeated.

**Cause.** The shares include the cordoned broker's replicas, so no other broker counts as overloaded. In the second case, `CopysetTransfers.findBestCopyset` ignores sizes, and repeats a choice that is then reverted.
Both causes come from reading the code. No fix has been attempted.

**Test.** `CopySpaceTest.fillsEmptyBrokerWhileCordonedBrokerKeepsItsReplicas`, which is expected to fail. The second case depends on the layout, and no unit test has reproduced it.
