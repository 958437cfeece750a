# An old read-back permitted the eviction of the last intact copy

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** Local retention was lowered and raised again around a read-back. The object was damaged later, and its records were evicted without another request. A loss that a listing showed during the barrier was ignored too.

**Cause:** A read-back never expired, and the eviction offset was computed before the barrier only.

**Fix:** The [proof](../eviction-proofs.md) expires, is dropped when its object is no longer evictable, and is evaluated again after the barrier.

**Cost:** An object whose eviction is delayed by over 100 s is read again. Without a controller majority nothing is read back.

**Test:** `TierProofTest.readsObjectAgain*` and `evictsNothingWhoseLossIsListedDuringBarrier`
