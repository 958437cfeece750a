# After a restore, eviction deleted the last values of a formerly compacted topic

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** 3,525 of 6,000 keys remained. Objects from after the backup lacked the values that later records had replaced.

**Cause:** An object with a compacted last batch passed without any comparison.

**Fix:** The [proof](../eviction-proofs.md) compares all batches, and replaces and rejects an object that differs.

**Cost:** A leader reads its own log once for each object of another leader. Replicas compact on their own, so a failover can repeat the uploads of a formerly compacted range.

**Test:** `TierProofTest.keepsLastValuesThatCompactionAfterBackupHasRemoved`, and `EvictionInvariant`
