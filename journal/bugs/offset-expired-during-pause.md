# A pause of all nodes counted toward the offset retention

**Found by** a model-run test of clients.

**Symptom.** Offsets were gone after all nodes had been stopped with SIGSTOP for longer than the retention.

**Cause.** A check added the monotonic time since the previous one, which includes pauses.

**Fix.** `RunningClock` ticks every second, and counts at most one second between two ticks. Capping the time at the check interval was rejected: each pause would still count for up to ten minutes.

**Cost.** One timer per broker.

**Test.** `OffsetRetentionTest.doesNotCountPauseOfTheCoordinator`.
