# A paused or cut-off leader applied a replaced `retention.ms`

**Found by** model-run tests of storage, deletion and producers.

**Symptom.** An operator set `retention.ms=-1` while the leader was paused or cut off from the controllers. It then expired all records under the old value, and
its followers copied the start offset.

**Cause.** `RetentionSweep` required only that the local image named this broker as the leader.

**Fix.** The sweep finds its offsets first, passes one metadata barrier, and applies an offset only if the configuration and the leader epoch are still the
same (`PendingRemovals`). `confirmLeadership`, which DeleteRecords uses, was rejected: a whole ISR can miss a change together.

**Cost.** Nothing expires without a controller quorum, so disks can fill during a long outage, and their brokers then refuse writes. A sweep that finds expired
records sends one request to the active controller. If that fails, they wait for the next sweep.

**Test.** `CleanupSettingChangeTest.expiresNothingWhenWholeIsrMissedTheChange` and `expiresNothingWhenDeposedLeaderResumes`; the mutant `retention-barrier`.
