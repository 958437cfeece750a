# A broker without peers kept the wrong time of its start

**Found by** a model-run test of deletion.

**Symptom.** The only broker started a day behind or ahead. After the correction nothing expired, and `LogAppendTime` could stay a day in the future.

**Cause.** The controllers may share a broker's clock, so without peers the time must also agree with the monotonic clock. That counted from the broker's own,
unconfirmed time at start-up.

**Fix.** It counts from both the broker's and the controllers' time at registration: the later one bounds expiry, and the earlier one bounds timestamps.

If both were behind and are corrected together, that cannot be told from a forward jump of a shared clock. The records are then kept longer, until the broker restarts.

**Cost.** None.

**Test.** `RetentionClockScenarioTest.expiresRecordsAfterWrongClockOfStartIsCorrected` and `keepsRecordsWhenOwnAndControllerClocksJumpTogether`.
