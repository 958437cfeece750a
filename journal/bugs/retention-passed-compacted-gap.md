# Retention raised the start offset over a compacted gap

**Found by** model-run tests of storage and of the core.

**Symptom.** With `compact,delete`, the start offset rose after a leader change although nothing had expired. A group whose position lay in the gap was reset to
the end, and received 0 of 100 live records.

**Cause.** `findExpiredOffset` returned the first surviving unexpired record. The simulator's checker excused every compacted record below the start offset.

**Fix.** It returns the end of the last expired record before that one. It bisects with the existing timestamp search, which needs no backward scan of a segment.
The checker now requires an expired record at or after each compacted one.

**Cost.** One more search for a partition in which records have expired, and up to one for each bit of the gap's length in a compacted one.

**Test.** `ExpirySearchTest`, `CompactionScenarioTest.raisesStartOffsetOnlyToTheEndOfExpiredRecords`; the mutant `retention-compacted-gap`.
