# A cut-off follower compacted new records under a replaced policy

**Found by** a model-run test of storage.

**Symptom.** A follower lost its links to the controllers, and the topic changed to `cleanup.policy=delete`. The follower kept receiving batches, compacted
them, rejoined the ISR and led: 5 of 500 records remained. A raised `min.compaction.lag.ms` or `delete.retention.ms` was ignored in the same way.

**Cause.** `CompactionSweep` applied the local image to records that could be newer than it.

**Fix.** A sweep notes each due log's high watermark and the time, passes one metadata barrier, and then applies the image only to what it noted
(`PendingRemovals`). So a setting was in force while those records existed and had that age. Stopping only while the broker knows that it is fenced was rejected:
it cannot know that in time. A lease was rejected because a pause outlasts it.

**Cost.** Nothing is compacted without a controller quorum. A sweep that finds a due log sends one request to the active controller, at most one per second.

**Test.** `CleanupSettingChangeTest.compactsNothingOnFollowerThatMissedTheChange` and `keepsTombstoneOnReplicasThatMissedTheChange`; the mutant `compaction-barrier`.
