# ListOffsets found no largest timestamp if the log began inside a batch

**Found by:** a model-run test of storage.

**Symptom:** After DeleteRecords and a reassignment, the answer was -1 although four records remained.

**Cause:** The search took the maximum of a range that began at the start offset as its lower bound, but that range held a deleted record.

**Fix:** Only ranges that begin above the start offset give the bound, unless that offset is 0.

**Cost:** The first extent is read if it may hold the maximum.

**Test:** `MaxTimestampTest`.
