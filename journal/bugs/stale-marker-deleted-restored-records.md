# A deletion marker from after a backup deleted restored records

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** A restore undid a DeleteRecords. Later one object was absent for 15 s, and the earliest offset moved past it, which deleted the intact objects before it.

**Cause:** The marker outlived the deletion that it described, and explained any later gap below its offset.

**Fix:** A marker above the earliest offset stops evictions. The leader replaces it with its own once a listing shows no gap that it explains. That listing must start a request timeout after the election, when the deletions of earlier leaders have ended.

**Rejected:** Ignoring a marker if a later leader has uploaded below it. That fails if the only such object is the absent one, or if the objects were copied back.

**Cost:** The first eviction after such a restore waits 30 s. A deletion that the store applies even later leaves a gap without a marker, at which consumers wait.

**Test:** `TierProofTest.skipsNoRestoredRecordByMarkerFromAfterBackup`
