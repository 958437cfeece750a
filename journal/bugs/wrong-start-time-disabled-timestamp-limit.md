# A broker that had started with its clock ahead accepted future timestamps

**Found by** a model-run test of the core.

**Symptom.** A broker started 30 days ahead, and its clock was corrected. It then acknowledged a record dated 20 days ahead, which keeps all later ones from expiring.

**Cause.** The upper bound of the time included the broker's own time at start-up, carried forward by the monotonic clock.

**Fix.** It includes the [earlier of the broker's and the controllers' time](wrong-start-time-stopped-retention.md) at start-up instead.

**Cost.** None.

**Test.** `RetentionClockScenarioTest.refusesFutureTimestampAfterWrongClockOfStartIsCorrected`.
