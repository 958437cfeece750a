# A delayed DeleteGroups or OffsetDelete removed a later commit

**Found by** a model-run review of the code, and then shown in the simulator.

**Symptom.** An administrator's deletion timed out, and the client closed its connection. The group committed offsets. TCP then delivered the deletion, which removed them.

**Cause.** Commits are ordered by their connections, but deletions were applied whenever they arrived.

**Fix.** If the group has had a commit or a new coordinator since the request's connection was opened, the deletion waits 300 ms, and is dropped if the connection has closed. That is the rule for an administrator's commit.
After a wait, the connection counts as opened at that time, so that deleting many idle groups one by one waits once.

**Not chosen.** Closing the connection is safe however late its end arrives. But librdkafka does not repeat a deletion, and a repeated request for several groups fails for those that are gone.

**Cost.** About 340 ms for such a deletion. The wait alone missed an end that was over 300 ms late, so [a probe](../connection-probes.md) now follows it.

**Tests.** `CommitOrderTest.dropsTimedOutDeletionThatWouldRemoveALaterCommit` and `dropsTimedOutDeletionWhoseConnectionEndIsDelayed`.
