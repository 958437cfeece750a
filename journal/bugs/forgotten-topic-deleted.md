# Brokers deleted the last copies of a topic that the controllers had forgotten

**Found by** a model's review of the code.

**Cause.** A starting broker took every absent topic or partition for a committed deletion.

**Fix.** `UnassignedLogs` deletes a topic's log if the image lists the deletion of that id. The list has 1,000 entries, so it also deletes if its own metadata log was intact,
and unlisted deletions follow that log's end. The file `unconfirmed-logs` names the logs that predate the metadata log. Any other log stays in the store for a day,
where `recover-metadata` can adopt it, and then moves to `diverged/`.

**Not built.** An unbounded list of deletions grows the image forever. Syncing the metadata before opening a log would stop new replicas while that write waits for disk space.

**Limits,** by reading. A topic is still deleted if the broker had not synced its creation, the controllers lost it, and an unlisted deletion followed before the broker started.
That takes 1,001 deletions at level 6, and one at level 5. The same holds for a lost move whose start the broker had not synced. A broker that fetches unlisted deletions and
restarts before it registers keeps obsolete logs. A partition that is added again waits until its old log is saved, which needs space.

**Test.** `UnassignedLogTest`.
