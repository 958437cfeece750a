# The scrubber started over at each restart

**Found by:** a model-run test of deletion.

**Symptom:** A broker that restarted more often than a pass takes never read its last batches.

**Cause:** Neither the position nor the time of the next pass was stored.

**Fix:** Both are in `records/scrub-position`. The time is by the wall clock, and never more than one interval ahead.

**Cost:** One small file write per minute during a pass.

**Test:** `DamageTest.scrubberContinuesAfterRestarts`.
