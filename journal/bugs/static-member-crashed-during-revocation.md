# A static member that crashed during a revocation left partitions without an owner

**Found by** a model-run test of cases from public bug reports.

**Symptom.** A cooperative group was `Stable` with two of four partitions unassigned.

**Cause.** The member had to join again after its revocation. Its successor took over the assignment without a rebalance.

**Fix.** The successor starts a rebalance if its predecessor's last JoinGroup owned a partition that its assignment lacks.

**Cost.** None.

**Test.** `PartitionOwnershipTest.rebalancesAfterStaticMemberCrashedDuringARevocation`.
