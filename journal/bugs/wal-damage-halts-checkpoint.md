# A corrupt WAL sector halted a running broker

**Found by:** an earlier test; it was a documented limit.

**Symptom:** A checkpoint that met the sector halted the broker, whose restart then marked every log `LOST_TAIL`.

**Cause:** The checkpoint worker learned its state only by replaying the WAL.

**Fix:** After any failed checkpoint, the worker takes a copy of the event loop's state at the end of a frame. Only the batches in the damaged sectors
become unreadable. Keeping all headers in memory was rejected, because it costs 94 bytes per batch at all times.

**Cost:** Each retry copies the state of all logs in one task of the event loop.

**Test:** `DamageTest.confinesBitFlipInSmallWalFrameOfRunningBrokerToItsPartition`.
