# A last remote batch of unknown age stopped retention

**Found by:** a model-run review. Scenario tests then reproduced it.

**Symptom:** With `remote.log.copy.disable=true`, retention by age deleted nothing more.

**Cause:** A batch that compaction has emptied, or one in the middle of an object, has an unknown age, and expires with the next dated record. That record stayed local, and local retention waits until no record is remote.

**Fix:** If no remote record is younger than the retention, the leader searches its local log for an expired record. The remote records then expire with it.

**Rejected:** Trusting the part of an object above the start offset, which may be from an undone history.

**Cost:** One search by time in each sweep, only in that state.

**Tests:** `TierFaultTest.expiresUndatedRemoteBatchWithNextLocalRecord` and `expiresRemoteRecordsOfObjectThatEndsAboveStartOffset`
