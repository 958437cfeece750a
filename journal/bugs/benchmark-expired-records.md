# The benchmark took expired records for lost ones

**Symptom.** Runs with `topicConfig.retention.bytes` ended above their highest rate with `OFFSET_OUT_OF_RANGE` or "missing record", on Kafka too.

**Cause.** The benchmark's, not the broker's. An overloaded group lagged by more than the retention, so its next records were rightly deleted.
The lean fetcher then gave up the partition, and a stock consumer continued at the start offset.

**Fix.** `RecordChecker` lets a group skip offsets if the log can still hold the retained size after them, and counts them as `expired`, which makes the run `OVERLOADED`.
The producers' sequences may skip only as many records as the offsets did, so a record that never reached the log still fails the run.
A run with 836,668 expired records passed both conditions.

**Tests.** `RecordCheckerTest`, from `countsRecordsThatRetentionMayHaveDeleted` on.
