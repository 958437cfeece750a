# Retention deleted new records by the age of objects from an undone history

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** A restored cluster repeated a leader epoch after a past clock fault. Retention of one hour deleted 410 of 700 records that were seconds old.

**Cause:** The objects from after the backup passed as those of the local records, and only evictions compared them with the log. Retention used their timestamps and sizes.

**Fix:** The tier's retention stops at the start offset, below which every object was proven. Replication expires the local records by the log's own data, once none is remote. An unproven object's size counts only as far as the log confirms it.

**Rejected:** Comparing all objects of earlier leaders at once. A failover would download the local tail of every partition.

**Cost:** Local records that expire together with remote ones go one retention check later.

**Test:** `TierProofTest.expiresNoRecordByUnprovenObject`
