# `safe-to-stop` counted unfenced brokers that reach no controller

**Found by** a model-run test of the operator's tools.

**Symptom.** Brokers 3 and 4 of four reach no controller, and their partition [3, 4, 1] is writable. `safe-to-stop 1` exits with 0, and after that stop the partition is unwritable (20 s observed).

**Cause.** `StopCheck` assumes that every unfenced broker can follow an ISR change. Neither remaining replica can learn of the smaller ISR.

**Fix.** Each remaining broker must [reach the active controller](../stop-check.md) during the check.

**Test.** `PartialCutTest.refusesStopOfOnlyReplicaThatReachesControllers`.
