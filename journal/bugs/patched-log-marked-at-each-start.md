# A log whose missing segment was patched was marked unreadable at each start

**Found by** a model's review of the code.

**Symptom.** After a complete range repair, a restart set `UNREADABLE_RANGE` again.

**Cause.** The extents beside a patch kept the checkpoint range of the extent that it was cut into, which includes the missing segment.

**Fix.** `ExtentSlicer` narrows that range to the segments in which it found the part's blocks.

**Cost.** None. A log that spans the missing segment without a batch in it gets no patch, and is still marked and read through at each start.

**Test.** `ObsoleteDamageTest.restartReportsNoDamageAfterMissingSegmentIsPatched`.
