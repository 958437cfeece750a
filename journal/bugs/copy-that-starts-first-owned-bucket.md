# A copy with its original's addresses owned the bucket if it started first

**Found by:** a model-run review. It was a known issue.

**Symptom:** Its retention, DeleteRecords and topic deletions removed the original's objects. At feature level 7 those of any copy did.

**Cause:** Such a copy had the same metadata and addresses as a restart of the original.

**Fix:** Only a broker whose [disk token](../eviction-proofs.md#copies) is in the store carries the claim to a new controller term. At level 7 no object is deleted.

**Cost:** After a move of all data directories the operator must delete the claims. Followers of tiered partitions list the claims too. A block-level clone at the same addresses stays indistinguishable.

**Test:** `TierCopyTest.changesNoObjectIfCopyStartsFirstAtSameAddresses` and `deletesNoObjectBelowFeatureLevelOfClaims`, and `spec/store-owner.pml`
