# Two of five controllers confirmed a wrong clock

**Found by** a model-run test of storage.

**Symptom.** Two of five controllers were down, and a machine with two others and two brokers was 8 days ahead. Retention deleted 100 of 100 new records.

**Cause.** [The earlier fix](one-machine-confirmed-its-own-clock.md) took a majority of the controllers that answered. The same mistake dated batches early when that machine was behind.

**Fix.** A majority of all controllers must have reached the time, and must have followed a backward step.

**Cost.** With a bare majority, retention waits while any of them is behind.

**Test.** `RetentionClockScenarioTest.keepsRecordsWhenMostOfABareControllerMajorityJumpForward` and `datesNoBatchByMostOfABareControllerMajorityThatJumpBackward`.
