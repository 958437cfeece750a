# After a loss of metadata, a partition that had moved was emptied

**Found by** a model-run test of the operator's procedures.

**Symptom.** The controllers lost a move from brokers 1 to 3 to brokers 4 to 6. An empty log led with a full ISR, and all three intact logs were deleted.

**Cause.** An absent log counted as an intact one, and a broker took the lack of an assignment for a committed removal.

**Fix.** With an [outdated bound](lost-metadata-keeps-commit-bound.md), no log leads that has never been part of a leader epoch. A broker that starts with logs but without metadata
stores their highest epoch in `metadata-loss`, and at each start keeps the unassigned logs of known partitions up to that epoch. Repeating the move elects them.

Still open: a former replica that was down during the move has an old log, and leads. The later records stay on the other brokers, which log a warning. To prevent
that, every election would have to wait for all brokers of the cluster, including those that the controllers have forgotten.

**Cost.** A partition that no broker had opened yet needs `recover`. An obsolete log from before that start can stay on disk until its topic is deleted and the broker restarts.

**Test.** `LostMetadataTest.keepsMovedPartitionLeaderlessUntilItsMoveIsRepeated`. The open case is marked as expected to fail beside it.
