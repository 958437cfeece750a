# An undone deletion of a higher leader epoch stopped evictions

**Found by:** a model-run test, once. A scenario test then reproduced it.

**Symptom:** After a restore that undid a `recover-metadata` and a DeleteRecords, a partition evicted nothing.

**Cause:** The recovery had put the leader epochs 1,000 ahead of the clock. The restored leader took the deletion marker for its successor's, and did not revoke it.

**Fix:** A leader that lists such a marker passes a barrier at the controllers. If the partition still has its epoch, it had no successor at the listing, and may revoke the marker.

**Rejected:** The same for a different object of a higher epoch. The rule that keeps two leaders from rejecting each other's replacements orders objects by their uploaders' epochs.
Such an object keeps the records local until an election passes its epoch (`evictsAfterRestoreHasUndoneCommitOfHigherLeaderEpoch`, expected to fail).

**Cost:** One barrier for each such marker.

**Test:** `TierProofTest.evictsAfterRestoreHasUndoneDeletionOfHigherLeaderEpoch`
