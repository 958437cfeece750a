# The benchmark took lost records for expired ones

**Symptom.** With `topicConfig.retention.bytes`, offsets that were missing from the middle of a log counted as `expired`, and the run ended as `OVERLOADED` with status 0. Found by reading; no run is known to have hidden a loss.

**Cause.** `RecordChecker.checkDelivery` excused any gap in the offsets if enough records followed it. It never asked whether the log's start offset had passed the gap.

**Fix.** Only offsets below a start offset that the broker has reported can expire. The lean fetcher already asked for it after `OFFSET_OUT_OF_RANGE`. A stock consumer, which resets its position silently, now asks after each gap.

**What remains.** A start offset that rises somewhat too early passes, as the manual says. The benchmark does not know the stored batches' sizes, so `SizeRetentionTest` checks the store's bound for every limit, and fails if an extent counts one byte too many. A writability probe's record among the expired offsets has no sequence, so it can excuse one missing record right after them.

**Tests.** `RecordCheckerTest.rejectsOffsetGapWithoutStartOffset` failed before the fix. `rejectsOffsetGapAboveStartOffset` covers the stock consumer's case.
