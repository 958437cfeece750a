# A returning broker discarded diverged records without saving them

**Found by** a model-run test of the operator's tools.

**Symptom** After `recover`, 50 acknowledged records of a returning broker were neither in its log nor in `diverged/`, because the leader's start offset had passed them.

**Cause** The follower saved from the offset at which it was told to continue, which is the leader's start offset if that is higher. An unreadable log was not compared
by epoch at all, and saved only what lay beyond the leader's end. A half-copied log saved nothing.

**Fix** The leader also names the offset up to which a common epoch proves the logs equal, for unreadable followers too. A log that predates an unclean election saves
everything after it.

**Cost** If the leader has deleted every epoch that the two logs share, nothing is proven equal, and the follower saves its whole log.

**Test** `ReturningReplicaTest.savesItsRecordsAfterLeaderHasDeletedTheirOffsets` and `savesItsRecordsBeforeItsUnreadableLogIsCopiedAgain`
