# Cancelling a reassignment deleted the last copy of acknowledged records

**Found by** a model-run test of the operator's tools.

**Symptom** An added replica had acknowledged 1,000 records and left the ISR, and then the original replica lost its disk. A cancellation was accepted, and none of the records remained.

**Cause** A cancellation or a new target dropped an added replica at once unless it was a candidate, even if the partition had no leader.

**Fix** A leaderless partition keeps all its replicas. A cancellation is refused, and a new target removes them only when it completes.

**Cost** A move of a leaderless partition cannot be cancelled.

**Test** `ReassignmentTest.keepsAddedReplicaOfLeaderlessPartition`
