# Damaged batches above the stored high watermarks were not merged

**Found by** a model-run test on real processes, and reproduced in the simulator.

**Symptom.** All three replicas crashed just after they had acknowledged large batches, and each had another one of them damaged. The partition stayed without a leader, although every batch was intact on two replicas. After `recover`, those records stayed unreadable, and writes failed.

**Cause.** `RangePatch` accepts only checkpointed batches, and a checkpoint takes only those below the high watermark. That rises only after an election, for which `RecoveryRule` needs an undamaged log.

**Fix.** A `TailPatch` holds another replica's copies of uncommitted batches with the same offsets, leader epochs and sizes. The next checkpoint writes them to its tail file under the WAL positions of the originals.
No index, format or message changes, and a copy of a batch that was truncated meanwhile finds no position.

**Rejected, not built.** Truncating the log and appending the copies would drop the later batches for a moment, which may be the only readable ones. Adopting a peer's high watermark does not help, since none has stored it.

**Cost.** One checkpoint for each patch, as for committed batches.

**Test.** `DamagedTailsTest.mergesBatchesAboveStoredHighWatermarks`; in `DamageIsolationTest`, `patchesUncommittedBatchDurablyWithoutCommittingIt` and `ignoresPatchOfTruncatedBatch`.
