# After a loss of metadata, a partition that had moved was emptied

**Found by** a model-run test of the operator's procedures.

**Symptom.** The controllers lost a move from brokers 1 to 3 to brokers 4 to 6. An empty log led with a full ISR, and all three intact logs were deleted.

**Cause.** An absent log counted as an intact one, and a broker took the lack of an assignment for a committed removal.

**Fix.** With an [outdated bound](lost-metadata-keeps-commit-bound.md), no log leads that has never been part of a leader epoch. A broker that starts with logs but without metadata
stores their highest epoch in `metadata-loss`, and at each start keeps the unassigned logs of known partitions up to that epoch. Repeating the move elects them.

A former replica that was down during the move still has an old log, and it led. Now no log leads while an original replica on an intact disk has none, until a reassignment names only
brokers that have one. `cluster status` names that remedy before `recover`.

Still open: if all removed replicas were down when the move completed, each has a log, and the best one leads. The later records stay on the other brokers, which log a warning. To prevent
that, every election would have to wait for all brokers of the cluster, including those that the controllers have forgotten.

No rule avoids that wait. Take a second run from the same controller image, in which brokers 1 to 3 fail before any move. The controllers hold the same log in both runs, and once `metadata/` is deleted, so do
brokers 1 to 3: adding replicas starts no leader epoch, and they missed the completion. Only brokers 4 to 6 can tell the runs apart. They may start arbitrarily late, and may have first registered in the lost entries,
so the controllers cannot list whom to wait for. An election that ever happens in the second run can therefore happen in the first.

A fix would need evidence that is not stored today: the leader would sync a move's targets outside `metadata/` before the move could complete. That changes the stored format and every reassignment, and was not built.

**Cost.** Every partition whose move was lost needs that move again or `recover`, even if a remaining replica is complete. So does one that a broker had not opened yet, or [has lost with its disk](new-disk-counts-as-lost-move.md).
An obsolete log from before that start can stay on disk until its topic is deleted and the broker restarts.

**Test.** `LostMetadataTest.keepsRecordsOfMovedPartition` and `electsNoFormerReplicaThatWasDownDuringLostMove`.
The case that was open is `electsNoFormerReplicaIfAllWereDownWhenLostMoveCompleted`.

**Superseded.** [The offline recovery](../metadata-recovery.md) takes the list of brokers from the operator and reads all their logs, which closes that case. Its test passes.
