# A reassignment or a lower min ISR dropped the commit bound of a leaderless partition

**Found by** a model-run test of the core.

**Symptom** Complete replicas that had lost power then waited for the dead leader.

**Cause** The image dropped the bound at both changes, whether or not the partition could commit afterwards.

**Fix** Every change drops it only if the ISR then has its minimum size.

**Cost** None.

**Test** `RecoveryProgressTest`: `keepsCommitBoundAcrossReassignmentOfLeaderlessPartition` and `keepsCommitBoundWhenMinIsrOfLeaderlessPartitionIsLowered`
