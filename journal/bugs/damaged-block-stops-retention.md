# A damaged newest block stopped retention

**Found by** a model's review of an [earlier fix](retention-passed-compacted-gap.md), and shown in the simulator.

**Symptom.** No record of an idle sole replica expired once its newest block was unreadable.

**Cause.** The search for the end of the expired records reads the last of them, and gave up if that failed.

**Fix.** In a log that is already marked as damaged, an unreadable range counts as an expired record if its index shows a timestamp and no unexpired one. The first failure still only marks the log, so that an intact replica can take over.

**Cost.** Records without a timestamp expire early if they share the damaged block, or the extent of a damaged index, with an expired record.

**Test.** `ExpirySearchTest.expiresUnreadableNewestBatchOnceTheDamageIsReported`.
