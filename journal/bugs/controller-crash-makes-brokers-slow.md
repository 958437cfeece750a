# The crash of the nearest controller made a broker slow

**Found by** a model-run test of the control plane, from the code.

**Symptom.** A broker that was 50 ms or more from the other controllers lost its leaderships.

**Cause.** Its latency was the shortest round trip to a connected controller.

**Fix.** It deducts by how much the best round trip ever to a connected controller exceeds the best one to any controller.

**Cost.** None. A broker that starts while its nearest controller is down has nothing to deduct.

**Test.** `SlowMachineTest.ignoresCrashOfNearestControllerButDetectsLaterSlowness`.
