# `cluster status` showed frozen controllers as serving

**Found by** a model-run test of the operator's tools.

**Symptom.** Two of three controllers were stopped by SIGSTOP, and the exit status was 0.

**Cause.** The probe only opened a connection, which the kernel accepts.

**Fix.** It asks the controller's `/health/ready`.

**Cost.** None.

**Test.** `LauncherReportsTest.showsFrozenControllerAsNotServing`.
