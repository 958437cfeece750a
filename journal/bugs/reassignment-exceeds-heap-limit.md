# A reassignment is not checked against the receiver's heap (open)

**Found by** a model's review of the code, and a model-run test of limits.

**Symptom.** A reassignment, a decommission or a repair gives a broker more replicas than its heap allows. New topics, ACLs and most settings are then refused.
Enough replicas would exhaust that heap.

**Cause.** `HeapAdmission` sees only creations, settings and security changes.

**Fix.** None was attempted. Refusing the operator's request is not enough: repair, draining and the balancer must also choose their receivers by heap,
and a refused repair leaves a partition with fewer copies.

**Cost.** None.

**Test.** `MetadataHeapLimitTest.refusesReassignmentBeyondHeapOfReceiver`, expected to fail.
