# Continuous deletions of topics starved the raise of the feature level

**Found by** a seeded run that started at level 5.

**Symptom.** Every request to raise the level was refused while a client kept deleting topics.

**Cause.** Level 5 reserved no names, so the raise waited until every broker had applied every deletion. Each new deletion restarted that wait.

**Fix.** [Level 5 is no longer supported](../dropping-level-5.md). From level 6 on the image holds the reservations, so the raise does not depend on deletions.

**Test.** `FeatureLevelTest.raisesLevelWhileDeletedNameIsReserved`.
