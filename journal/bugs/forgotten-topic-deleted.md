# Brokers deleted the last copies of a topic that the controllers had forgotten

**Found by** a model's review of the code.

**Cause.** A starting broker took every absent topic or partition for a committed deletion.

**Fix.** `UnassignedLogs` deletes a log only if the image lists the deletion of its topic id, or if this process has applied the change that removed the replica.
The file `unconfirmed-logs` names the logs that predate the local metadata log, for which a replayed move proves nothing. Any other log stays in the store for a day,
where `recover-metadata` can adopt it, and then moves to `diverged/`.

**A first attempt** took any deletion without a listed id for the missing one, if it followed the end of the local metadata log. At level 5 no deletion has an id, so the
deletion of an unrelated topic was enough to lose a topic whose creation the broker had not synced.

**Not built.** An unbounded list of deletions grows the image forever. Syncing the metadata before opening a log would stop new replicas while that write waits for disk space.

**Cost.** A broker keeps an obsolete log for a day if a snapshot has skipped both its assignment and its removal. A partition that is added again waits until its old log is saved, which needs space.

**Test.** `UnassignedLogTest`.
