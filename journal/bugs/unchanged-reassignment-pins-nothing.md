# A reassignment to the current replicas did not pin the topic

**Found by** a model that read the code.

**Symptom.** The balancer could move a topic whose layout an operator had confirmed.

**Cause.** The controller returned early if no replica changed.

**Fix.** It pins the topic in that case too.

**Cost.** None.

**Test.** `CellPlacementTest`.
