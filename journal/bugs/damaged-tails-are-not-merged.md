# Damaged batches above the stored high watermarks are not merged (open)

**Found by** a model-run test on real processes, and reproduced in the simulator.

**Symptom.** All three replicas crashed just after they had acknowledged large batches, and each had another one of them damaged. The partition stayed without a leader, although every batch was intact on two replicas. After `recover`, those records stayed unreadable, and writes failed.

**Cause.** `RangePatch` accepts only checkpointed batches, and a checkpoint takes only those below the high watermark. That rises only after an election, for which `RecoveryRule` needs an undamaged log.

**Fix.** None has been attempted, for lack of time. The candidate is to patch a batch of the tail too, if its offset and leader epoch match.

**Test.** `DamagedTailsTest.mergesBatchesAboveStoredHighWatermarks`, expected to fail. Its control passes.
