# A patch that a failed checkpoint had discarded counted as applied

**Found by** a model's review of the [repair across tombstone horizons](range-repair-across-tombstone-horizons.md), and shown in the simulator.

**Symptom.** `patchRange` reported success although the log still held its old batches. A repair that replaces a prefix would go on to drop their tombstones, so deleted keys would return.
The review found two more faults. A refused patch, which a repair offers every second, aborted all of the broker's rewrites and compactions. And the batches that a patch replaced kept their disk space.

**Cause.** A failed checkpoint discards the worker's state, but passed its callbacks on to the next one. The cleaner aborted its jobs before it checked the patch. A patch did not mark the replaced segments as stale.

**Fix.** A failed checkpoint reports its patches as refused, the check precedes the abort, and the replaced segments are measured again.

**Cost.** None.

**Test.** In `DamageIsolationTest`, `reportsPatchAsRefusedIfItsCheckpointFails`, `refusedPatchesDoNotAbortRewrite` and `freesBatchesThatPatchesHaveReplaced`.
