# Records without a timestamp expired at once

**Found by** model-run tests of deletion and of recovery.

**Symptom.** Of a batch with 99 records of timestamp -1 and then a current one, one record was left after 30 s.

**Cause.** The search took -1 as older than the cutoff, and the protection of undated records worked only on whole batches.

**Fix.** The start offset rises to the [end of the last expired record](retention-passed-compacted-gap.md), which must have a timestamp. That replaces the rule for batches.

**Cost.** None beyond that fix.

**Test.** `ExpirySearchTest.keepsUndatedRecordsUntilALaterRecordExpires`.
