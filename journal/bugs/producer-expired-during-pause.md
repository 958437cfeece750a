# A pause counted toward `producer.id.expiration.ms`

**Found by** a model-run test of deletion, as a lead, and shown in the simulator.

**Symptom.** After a broker had been paused for longer than the expiration, it accepted the retry of a stored batch as new.

**Cause.** The store's `RunningClock` followed the monotonic clock, which runs during a pause.

**Fix.** It is a `PauseAwareClock` that ticks 1,000 times per expiration, so a pause counts for at most 173 s of the default day.

**Cost.** One timer per broker.

**Test.** `ProducerStateTest.doesNotCountPauseTowardExpiration`.
