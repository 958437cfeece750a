# A later leader selected an unreadable object instead of its replacement

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** Every read of one object failed with status 500. After a leader change consumers got nothing, although an intact object had the same offsets.

**Cause:** Only a wrong checksum or an absent object changed the selection.

**Fix:** Every failed read lowers the rank of its object. The [proof](../eviction-proofs.md) makes any fallback right.

**Test:** `TierFaultTest.fallsBackToAnotherObjectIfEveryReadOfOneFails`
