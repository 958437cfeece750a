# After a restore or an unclean election, the store served aborted records as committed

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** A transaction committed after a backup, and was aborted after the restore. `read_committed` got 3,917 of its 4,000 records once they were evicted.

**Cause:** The objects had the log's batches, but their lists of aborted transactions depended on a marker that the log had lost.

**Fix:** The [proof](../eviction-proofs.md) compares those lists too. A rejection marker keeps every later leader from the old object, even if its replacement is lost.

**Cost:** Below feature level 9 the partition keeps its local records until the object is removed.

**Test:** `TierProofTest.neverServesCommitThatRestoreHasUndone` and `keepsLocalRecordsOfUndoneCommitBelowFeatureLevelOfRejections`, and `EvictionInvariant`
