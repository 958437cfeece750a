# A returning broker discarded diverged records without saving them

**Found by** a model-run test of the operator's tools.

**Symptom** After `recover`, 50 acknowledged records of a returning broker were neither in its log nor in `diverged/`, because the leader's start offset had passed them.

**Cause** The follower saved from the offset at which it was told to continue, which is the leader's start offset if that is higher. An unreadable log was not compared
by epoch at all, and saved only what lay beyond the leader's end. A half-copied log saved nothing.

**Fix** The leader also names the offset up to which a common epoch proves the logs equal, for unreadable followers too. A log that predates an unclean election saves
everything after it. If the leader has deleted every epoch that the two logs share, the follower compares its log with the end of the elected one, which the metadata records.
Otherwise a broker that returns after the retention time would copy all its records to `diverged/`.

**Cost** That record, `SetRecoveryHistories`. After an unregistration, or two unclean elections, the end is not usable, and such a follower saves its whole log.

**Test** `ReturningReplicaTest.savesItsRecordsAfterLeaderHasDeletedTheirOffsets`, `savesNothingThatElectedLogHad` and `savesItsRecordsBeforeItsUnreadableLogIsCopiedAgain`
