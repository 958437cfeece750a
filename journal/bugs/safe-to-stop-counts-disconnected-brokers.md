# Open: `safe-to-stop` counts unfenced brokers that reach no controller

**Found by** a model-run test of the operator's tools.

**Symptom.** Brokers 3 and 4 of four reach no controller, and their partition [3, 4, 1] is writable. `safe-to-stop 1` exits with 0, and after that stop the partition is unwritable (20 s observed).

**Cause.** `StopCheck` assumes that every unfenced broker can follow an ISR change. Neither remaining replica can learn of the smaller ISR.

**Why it is open.** It was found late, and no fix was attempted. `/health/ready` of the disconnected leader answers 503, so an operator can check the remaining brokers before a stop.

**Test.** `PartialCutTest.staysWritableAfterStopOfOnlyReplicaThatReachesControllers` is expected to fail. It shows the outage, and does not run `StopCheck`, so a fix in that class needs its own test.
