# `rebalance` gave an added cell 130% of its share

**Found by** a model-run test of the operator's tools.

**Symptom.** With topics of 150 and 3 partitions, the old brokers ended with 56 replicas each and the new ones with 103, and the command reported success.

**Cause.** A group of partitions moved whole if it was less than twice the needed count. The later pass that splits groups could not take it back.

**Fix.** A group moves whole only if that takes neither cell beyond the tolerance on the other side.

**Cost.** A topic can get one more leader.

**Test.** `MovePlannerTest.doesNotOverfillEmptyCellWithWholeTopics`.
