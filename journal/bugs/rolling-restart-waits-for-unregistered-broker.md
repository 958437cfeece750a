# A rolling restart waited for an unregistered broker

**Found by** a model's review of the code.

**Symptom** A broker did not return from its restart and was decommissioned. The command waited for it indefinitely.

**Cause** `RollingRestart.waitForBrokers` took an unregistered broker for one that is starting.

**Fix** It names the broker and continues. The next restart still waits until it is safe.

**Cost** None.

**Test** `FrozenBrokerOperationsTest.continuesRollingRestartAfterRestartedBrokerIsUnregistered`
