# An undone object of a higher leader epoch stopped a partition's evictions

**Found by** a model-run review, and reproduced in a scenario test.

**Symptom.** After a restore, a partition kept all its records on the brokers' disks until an election passed the epoch of an object that differed from its log.

**Cause.** A leader rejected no object of a higher epoch, because it could be a successor's.

**Fix.** As for deletion markers, a barrier after the listing proves that the leader had no successor, so it may reject what it has listed, and delete that with its records.
Epochs then no longer give the order of uploads, which kept two leaders from rejecting each other's choice. So a replacement must now be the rejecting leader's own upload. `spec/eviction-proof.pml` passes with that rule.

**Cost.** A rejection uploads the object's range again, even if another leader's equal object covers it.

**Second find.** A model-run review of the tests showed the same stop after an undone compaction. One object began with restored records, and ended above the log with a batch of the higher epoch. It could not be compared, so it was never rejected.
Once the barrier shows that such an object is no successor's, its last batch is of an undone history, and no leader of this history has evicted on it. It is now rejected without a comparison.
Ignoring it would not do: a later leader that is given its epoch again would accept it. Level 8 has no markers, and still waits until the log has grown past the object.

**Tests.** `TierProofTest.evictsAfterRestoreHasUndoneCommitOfHigherLeaderEpoch` and `evictsRecordsAfterUndoneCompactionOfHigherLeaderEpoch`.
