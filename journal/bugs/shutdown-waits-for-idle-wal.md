# A controlled shutdown does not end while replicated writes continue

**Found by** `bin/simulate --seed 253` at 28953d8ea. Shown only in the simulator. **Open.**

**Symptom.** A follower has handed over its leaderships, but does not exit until the writes pause. A scenario shows it with 30 ms syncs and 50 writes a second for 60 s, and with 2 ms and 1,000 for 20 s.

**Cause.** `BrokerNode.closeStorage` does not stop the followers' appends, and `WriteAheadLog.close` starts again whenever a sync is running. The first guess was a long checkpoint, but none of that broker's last 2,300 syncs belonged to one.

**Fix.** None was tried. The broker could stop appending before it closes the store.

**Test.** `SlowDiskShutdownTest.exitsWhileWritesContinue`, expected to fail. The seed itself took 85 s as a test, and any change of timing could make it pass.
