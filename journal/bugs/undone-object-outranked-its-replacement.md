# After two restores, the store served an object of the undone history

**Found by** a model-run review, and reproduced in scenario tests.

**Symptom.** `read_committed` returned an aborted transaction, or omitted a committed one: if a second restore came between an object's replacement and its rejection marker, or if all nodes lost the metadata with that marker's term.
A third case needs no timing. An object that ends with an undone batch is never compared, so no marker is stored, and a restore back to its history found the other history's objects in front of it.

**Cause.** Only rejection markers told which history an object belongs to. Without a valid one, the highest uploader epoch won.

**Fix.** From feature level 9, an object's name ends with its *history epoch*: the leader epoch of the uploader's last committed batch. The markers that decided its transactions are at or below that batch.
A leader prefers the object with the highest history epoch that its own log has, then one without that component, and last one whose epoch the log lacks.

| Other option | Why not |
|---|---|
| Store a marker before the replacement | Misses the third case, and a marker that has become void |
| Prefer the earliest upload | Level 8 relies on the latest one after an undone compaction |
| Look for the uploader epoch in the log, without a new format | A leader that has appended nothing leaves no trace there |
| Never serve an object whose history epoch the log lacks | After an unclean election, such an object can be equal, and the only copy |

**Cost.** Up to 11 more characters in a name. Objects from below level 9 keep their order among each other.

**Second fix.** If the right object was lost and no valid marker rejected the other, a leader fell back to that one, and `read_committed` skipped a committed transaction. An object whose history epoch the log lacks is now
neither served nor used for an eviction, so it cannot become the only copy. Its offsets are uploaded again after a restore, even if it is equal. An object from before the partition's last unclean election is exempt, for the reason above.
The fallback remains for those, for names from below level 9, and if both histories have used the same epoch. In each of them the undone object's name is one that the only right copy can have.

**Tests.** `TierProofTest.keepsRejectionsOfHistoryThatAllNodesLack`, `servesCommitAgainIfSecondRestorePrecedesRejectionMarker`, `servesNoObjectOfUndoneHistoryAfterSecondRestoreAndLossOfCurrentObjects` and `servesCommitAgainIfUndoneHistoryHadNoObjectToReject`.
