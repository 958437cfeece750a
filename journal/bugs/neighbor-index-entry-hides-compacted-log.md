# Another partition's damaged index entry made a compacted log unreadable

**Found by** a model-run test of storage.

**Symptom.** A partition whose blocks and entries were all intact returned 0 of 20 records and refused writes.

**Cause.** A damaged entry names no partition. `SegmentReader` accepted the next block only if it started at the requested offset, which a compacted gap prevents.

**Fix.** Each partition's first and last entry in a segment carry a flag, which proves that adjacent damaged entries belong to others. Without that proof the read still fails.
An extent's size was rejected as evidence: that of an extent which was cut at damage is too small, so a lost block could have become a silent gap.

**Cost.** Two bits of the entry get a meaning in version 6 of `records/`. Segments of earlier versions lack the proof until they are compacted or rewritten.

**Test.** `CompactionIsolationTest.damagedIndexEntryFailsOnlyItsOwnLog`.
