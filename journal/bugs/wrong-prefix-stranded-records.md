# One broker with a wrong prefix evicted records to it

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** Records that were evicted while that broker led stayed unreadable after its settings were corrected.

**Cause:** Nothing tied a cluster to one location, and any location without claims was claimed.

**Fix:** The metadata [records the location](../eviction-proofs.md#the-location) of a majority.

**Cost:** One metadata record for each broker with a store. Nothing is uploaded until most nodes have the same bucket and prefix.

**Test:** `TierProofTest.evictsNothingTo*` and `recordsNoLocationOfOneBrokerAtFirstUse`
