# A metadata recovery voided valid rejection markers

**Found by:** a model-run review. A scenario test then reproduced it.

**Symptom:** After `recover-metadata` with restored controllers that had run, `read_committed` returned the records of an aborted transaction.

**Cause:** The image had only the controller terms of the restored controllers. The markers of the lost history counted as undone, so leaders preferred the rejected objects.

**Fix:** The image gets the terms of all histories, ordered by their end offsets. That represents their union in the existing format.

**Rejected:** Appending the other terms with new records. They would end at the recovery, which would also revive markers that a restore has undone.

**Cost:** If two inventoried histories have each rejected the other's object, neither is served. A marker whose term no node has is still void, and [the objects' history epochs](undone-object-outranked-its-replacement.md) then decide.

**Test:** `TierProofTest.keepsRejectionsOfHistoryThatRestoredControllersLack`
