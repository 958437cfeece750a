# An interrupted `rolling-restart` left a broker down

**Found by** a model-run test of the operator's tools.

**Symptom.** After Ctrl-C during a broker's shutdown, the repetition skipped that broker and waited for it without end.

**Cause.** Nothing told a broker that the command had stopped from one that the operator had.

**Fix.** A marker in the node's directory lasts from before the stop until its next start, and the command first starts every marked node. Unlike a shutdown
hook, that also covers SIGKILL. A `--restart-command` ignores SIGINT and SIGHUP, so a restart that has begun finishes. Without that, Ctrl-C
ended the manual's example between its stop and its start.

**Cost.** A restart command that hangs must be ended with SIGTERM.

**Test.** `OperationReportsTest.completesInterruptedRestartWhenRepeated` and `completesRunningRestartCommandAfterInterrupt`.
