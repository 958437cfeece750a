# Enabling the tier again cancelled the ordered deletion

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** The tier was disabled with deletion, and enabled again before the next sweep. The remote records stayed readable.

**Cause:** The enabling removed the order, whether or not a leader had seen it.

**Fix:** The order becomes a set of pending partitions. Each leader deletes its remote records, evicts nothing meanwhile, and reports the partition once the ISR has synced the new earliest offset.

**Rejected:** Deleting as soon as the order is applied, which misses a partition without a leader. Recording the completion in the bucket, where a lost marker would delete new records.

**Cost:** The first eviction after such an enabling waits for one or two sweeps. It needs feature level 9.

**Test:** `TierSettingsTest.deletesRemoteRecordsIfTierIsEnabledAgainBeforeSweep`
