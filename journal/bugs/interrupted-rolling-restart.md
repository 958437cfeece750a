# An interrupted `rolling-restart` left a broker down

**Found by** a model-run test of the operator's tools.

**Symptom.** After Ctrl-C during a broker's shutdown, the repetition skipped that broker and waited for it without end.

**Cause.** Nothing told a broker that the command had stopped from one that the operator had.

**Fix.** A marker in the node's directory lasts from before the stop until its next start, and the command first starts every marked node. Unlike a shutdown
hook, that also covers SIGKILL. With `--restart-command`, the operator's service manager has that job.

**Cost.** None.

**Test.** `OperationReportsTest.completesInterruptedRestartWhenRepeated`.
