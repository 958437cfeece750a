# A running compaction continued after its policy was revoked

**Found by** a model-run test of deletion.

**Symptom.** An operator set `cleanup.policy=compact` by mistake, and reverted it 3 s later. All 6,000 records were intact then, and 20 to 1,150 remained.

**Cause.** A new policy replaced only a request that had not started.

**Fix.** A log's requests share a `CompactionPermit`, which the cleaner checks before each step and commit. It is revoked when a compaction setting changes, when the
log is reset, and after a second without a controller quorum, because a change could then go unnoticed. A revocation starts a checkpoint, so that a part which was
committed before the change does not disappear a minute after it.

A commit that precedes the arrival of the change cannot be prevented: even a barrier before each commit could be followed by a pause. It removes only
records that the earlier setting allowed to be removed.

**Cost.** An abandoned compaction starts again from the mapping of its keys.

**Test.** `CleanupSettingChangeTest.abandonsRunningCompactionAfterTheChange` and `abandonsRunningCompactionWithoutQuorum`.
