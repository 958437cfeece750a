# A lagging follower evicted records of a transaction that was still open in its log

**Found by** a model-run review, and reproduced in a scenario test.

**Symptom.** `recover` elected that follower, and the transaction was aborted. `read_committed` still returned its remote part.

**Cause.** The follower adopted the leader's start offset before it had the commit marker. Its objects state the first outcome, and only local records are compared with objects.

**Fix.** No log evicts beyond its own stable offset. The new leader then finds that the objects differ, and replaces them. Deletions are not limited.

**Rejected.** Adding the log's aborted transactions to remote reads: the log forgets them once their markers are evicted. Evicting only between transactions: overlapping ones may leave no such offset.

**Cost.** A follower keeps those records until it has the marker.

**Test.** `TierProofTest.servesNoPartOfTransactionWhoseCommitMarkerUncleanLeaderLacks`. It waited for the follower to evict, which was the defect, and now waits for the entry that carries the start offset.
