# After a read outage, a deleted topic's space did not return

**Found by** a model-run test of storage.

**Symptom.** Reads failed for 20 s after a topic of 200 MB was deleted. Its segments stayed on disk.

**Cause.** `SegmentUsage` counted a segment as measured before it had read the index.

**Fix.** A segment stays stale until its index has been read. One whose index has a bad sector is measured again after each checkpoint.

**Cost.** One failed read for each checkpoint and such segment.

**Test.** `ReadOutageTest.freesSpaceOfLogThatWasDeletedDuringOutage`.
