# Two hung disks prevented each other's fencing

**Found by** a model-run test on real processes.

**Symptom.** The disks of two of three brokers hung together, and their partitions took no write, although the min ISR was 1.

**Cause.** A stall counts only if the peers' median delay is much shorter. `FailureDetector` took the upper median, which of two peers is the other hung broker.

**Fix.** The lower median. `SlowBrokerDetector` acts on at most a third of the brokers by design, so its median stays.

**Test.** `DiskFailureTest.fencesTwoOfThreeBrokersWhoseDisksStallTogether`.
