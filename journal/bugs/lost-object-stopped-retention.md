# A lost object stopped retention for ever

**Found by:** a model-run review. It was a known issue.

**Symptom:** The partition grew until an operator skipped the object with DeleteRecords.

**Cause:** Only its name has the age and size of an object. The summary of all remote records never expires while new ones are evicted.

**Fix:** A leader keeps its oldest summary that covers the earliest offset, and expires that range once its maximum has expired. Retention by size counts from the end of the log, so it needs no earlier object.

**Rejected:** Expiring the gap with the next object. Timestamps need not rise, and the object may return.

**Cost:** Retention by age passes the gap up to one period late. A change of leader restarts that period.

**Test:** `TierFaultTest.expiresLostObjectWhileNewRecordsArrive`
