# A refused `cluster start` replaced the secret

**Found by** a model-run test of the operator's tools.

**Symptom.** The command exited with an error, but the running nodes reloaded the new secret, and those of other machines could not reconnect.

**Cause.** `--secret-file` was copied before any check.

**Fix.** An existing secret is replaced after the checks.

**Cost.** None.

**Test.** `LauncherReportsTest.refusedCommandsChangeNothing`.
