# A controller failover left a partition without its commit bound

**Found by** a model's review of the code.

**Symptom** The active controller failed just after an ISR had fallen below its minimum. When the leader failed later, a complete replica that had lost power was not elected.

**Cause** Only the controller that applied the smaller ISR as the active one asked the leader for its high watermark.

**Fix** A new active controller asks the leaders of all such partitions that have no bound.

**Cost** One request to each of those leaders at a takeover.

**Test** `RecoveryProgressTest.recordsCommitBoundAfterControllerFailover`
