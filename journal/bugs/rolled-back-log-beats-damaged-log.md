# A rolled-back log was elected over a longer, damaged one

**Found by** a model-run test of recovery.

**Symptom** After a power loss, one ISR member lacked its last 10 records and the other an old segment. The first was elected, and the second discarded the only copy of those records.

**Cause** `RecoveryRule` skipped every damaged log, also one that showed the winner to be incomplete.

**Fix** Without a proof, a damaged log that reaches further leads, until a follower has copied its tail and takes over. No log is elected that ends below the commit bound or
another replica's high watermark. Waiting for the range repair was rejected, because a repair can be impossible while an intact replica exists.

If a follower cannot copy the damaged leader's records above its high watermark, the leader resigns and reports that, and the best other log is elected. That state cannot be told from a single
damaged disk with an uncommitted tail, which must not need an operator. So if the other replicas were rolled back too, readable records after the unreadable ones leave the log with them, and are [saved in `diverged/`](readable-records-after-damage-unsaved.md).

**Cost** One more leader change after such an election. Evidence of lost records now stops a partition until `recover`.

**Test** In `ElectionEvidenceTest`, `prefersDamagedLogToShorterOneThatWasRolledBack`, `electsIntactLogIfLongerOneCannotReadItsUncommittedRecords` and
`electsNoLogThatEndsBelowHighWatermarkOfAnotherReplica`, and `spec/partition.pml` with `SKIPPED_DAMAGED_LOGS`
