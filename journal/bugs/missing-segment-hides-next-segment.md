# A missing segment hid the next, intact one

**Found by:** a model-run test of storage.

**Symptom:** Two replicas with different damage never merged, although each record had an intact copy.

**Cause:** A read started after the last segment or index entry that was known to precede its offset, and failed at the first damaged one, even if the
offset lay behind it.

**Fix:** `SegmentReader.visitBlocks` passes over damage if the next intact block begins at or below the offset that it needs. After a compacted gap
that proof is impossible, and the read still fails.

**Cost:** None.

**Test:** `DamageIsolationTest.missingSegmentHidesNoOtherSegmentOfItsExtent` and `damagedIndexEntryHidesNoOtherBlock`.
