# A leader without a peer's clock dated batches by its own wrong one

**Found by** a model-run test of deletion.

**Symptom.** A broker started alone with its clock 8 days behind. It dated 100 `LogAppendTime` records by that clock, and retention deleted them after the correction.

**Cause.** `RetentionClock` used the controllers' clocks only if the broker had no peers at all, and not if its peers were down.

**Fix.** The controllers are the second source whenever no connected peer has reported its clock.

**Cost.** None.

**Test.** `RetentionClockScenarioTest.datesBatchesByControllersWhenOwnClockIsBehind`.
