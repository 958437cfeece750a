# One segment with a persistent error stopped the cleaner

**Found by** a model's review of the code. It was a regression of [the repeated measurement](read-outage-leaks-deleted-space.md).

**Symptom.** In the simulator, opening one segment failed with EACCES. The space of a log that was deleted from another segment did not return.

**Cause.** The segment stayed first among the stale segments of `SegmentUsage`, so each step failed before it ran a job.

**Fix.** Only the first of a segment's consecutive failures aborts the jobs. The segment is not rewritten, and is measured again after each checkpoint.

**Cost.** After an outage, its space returns up to one checkpoint interval later.

**The same in jobs.** A compaction or a producer rebuild that read the segment aborted all running jobs, and the finished compactions that shared its output. Each round repeated that, so those logs were never compacted.
A read that fails while the device works now abandons only that log's work, until its next request. Failed writes and producer files still abort all jobs.

**Test.** `DamagedInodeTest.cleanerContinuesBesideSegmentWithPersistentError`, `CompactionIsolationTest.compactsOtherLogsOfJobBesideUnopenableSegment` and `ProducerSpillTest.rebuildThatCannotOpenSegmentFailsTheCleanerOnce`.
