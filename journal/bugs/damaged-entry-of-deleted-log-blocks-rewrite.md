# A deleted log's damaged index entry prevented its segment's rewrite

**Found by** a model's review of the code.

**Symptom.** The segment's space was not freed while an adjacent partition had records there.

**Cause.** The entry could have been that partition's.

**Fix.** `SegmentUsage` uses the marks of a partition's first and last entry.

**Cost.** None. Segments written before version 6 have no marks.

**Test.** `ObsoleteDamageTest.rewritesSegmentWithDamagedIndexEntryOfDeletedLog`.
