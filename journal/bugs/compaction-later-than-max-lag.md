# Compaction started up to 30 s after `max.compaction.lag.ms`

**Found by** a model-run test of storage.

**Symptom.** With a lag of 28 s, a superseded record stayed for 55 s.

**Cause.** The sweep polled at the shorter of the lag and 30 s, whatever the age of the oldest uncompacted record.

**Fix.** Each sweep schedules the next for the time at which that record becomes overdue. On real processes the record was gone 2 and 3 s after the lag.

**Cost.** Up to one sweep per second while such records exist.

**Test.** `CompactionScenarioTest.compactsWithinSecondsOfLongMaxCompactionLagAtDefaultIntervals`.
