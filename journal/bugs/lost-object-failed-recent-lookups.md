# One lost old object failed the lookups of recent times

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** After the next eviction, even the lookup of a local record's time failed.

**Cause:** The summary of the remote timestamps was always computed from the earliest offset, and stopped at the gap.

**Fix:** At a gap, the leader extends the previous summary.

**Test:** `TierFaultTest.findsRecentTimeAfterOldObjectIsLost`
