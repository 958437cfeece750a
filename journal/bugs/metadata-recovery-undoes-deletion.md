# A metadata recovery brought back deleted records

**Found by** a model-run test. It was never released.

**Cause.** `LogInventory.containsLog` took a log without records for a prefix of every longer log. After a deletion of all records, a stopped former leader with a longer, uncommitted
tail therefore counted as its continuation and was elected. Its deleted records were served again, and an acknowledged offset held another record.

**Fix.** An emptied log is compared by its last leader epoch, like any other, unless the longer log has deleted those offsets too. One that knows no epoch yields only to a log of the same or a later epoch.

**Test.** `LostMetadataTest.keepsStartOffsetOfEmptiedLogBesideLongerUncommittedTail`.
