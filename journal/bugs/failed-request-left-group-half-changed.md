# A failure in a group request could halt the broker or leave its group half changed

**Found by** a model-run review of the handlers. No request is known to cause such a failure.

**Symptom.** An exception in a callback, a later slice or the assignment worker halted the broker. One in a handler closed the connection, and left the group in memory different from its log.

**Cause.** Only the synchronous part of a handler was contained, and nothing undid its changes.

**Fix.** Callbacks and slices of one request close its connection. `GroupRouter.runGroupChange` also reverts the partition's groups to their committed state. A group whose assignment fails keeps its
targets. An `InvariantViolationException`, a failure inside the log's append, and one in a group's timer or in applying the log still halt the broker.

**Cost.** None.

**Test.** `CoordinatorFailoverTest.revertsGroupThatAFailedRequestLeftHalfChanged`.
