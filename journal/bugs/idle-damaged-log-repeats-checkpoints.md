# An idle damaged sole replica caused checkpoints without end

**Found by** a model's review of the code, and reproduced in the simulator.

**Symptom.** A compacted log had a bad sector in an uncompacted extent. Each compaction check started a job without work, and a checkpoint.

**Cause.** Only the checkpoint worker knew where the damage ends, so the event loop still counted that extent as due.

**Fix.** Each checkpoint passes `unreadableEndOffset` to the event loop, together with the damage mark.

**Cost.** None. The offset is not stored, so a compaction meets the damage again after each restart.

**Test.** `CompactionIsolationTest.idleLogWithUnreadableUncompactedExtentCausesNoCheckpoints`.
