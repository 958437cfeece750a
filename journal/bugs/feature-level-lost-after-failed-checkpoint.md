# A store forgot a feature level that was raised while its checkpoints failed

**Found by** a model's review of the code. It was never released.

**Cause.** After a failed checkpoint, the worker takes over the event loop's state instead of replaying the WAL. It did not take the level, so later checkpoints kept the earlier one.

**Fix.** `CheckpointWriter.replaceState` copies it.

**Test.** `FullDiskTest.keepsFeatureLevelThatWasRaisedWhileCheckpointsFailed`.
