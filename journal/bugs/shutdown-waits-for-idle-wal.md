# A controlled shutdown did not end while replicated writes continue

**Found by** `bin/simulate --seed 253` at 28953d8ea. Shown only in the simulator.

**Symptom.** A follower has handed over its leaderships, but does not exit until the writes pause. A scenario shows it with 30 ms syncs and 50 writes a second for 60 s, and with 2 ms and 1,000 for 20 s.

**Cause.** `BrokerNode.closeStorage` does not stop the followers' appends, and `WriteAheadLog.close` starts again whenever a sync is running. The first guess was a long checkpoint, but none of that broker's last 2,300 syncs belonged to one.

**Fix.** The WAL starts no further sync once it has synced what was appended before the close. Later entries are never written, as before, so they are not acknowledged either.

**Test.** `SlowDiskShutdownTest.exitsWhileWritesContinue`.
