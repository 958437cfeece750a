# An undecided retention check blocked OffsetFetch

**Found by** a model's review of the code.

**Symptom.** A coordinator that took over below the min ISR, just after a retention check, returned no offsets for any group without members.

**Cause.** `UndecidedRecords` assumed that every `AgeOffsets` record removes offsets.

**Fix.** It does so only if the group's greatest age, plus the undecided periods, reaches the retention.

**Cost.** None.

**Test.** `OffsetLifecycleTest.newLeaderBelowMinIsrServesOffsetUnlessUndecidedRecordsExpireIt`.
