# A terminal hangup stopped the brokers of a dense host

**Found by** a model-run test of the operator's tools.

**Symptom.** With more than four brokers per core, all shut down gracefully when the terminal closed. That is a likely cause of an earlier, unexplained
shutdown.

**Cause.** These brokers stay in the caller's session, because their lower priority counts only there.

**Fix.** They start with SIGHUP, SIGINT and SIGTSTP ignored. A session each would give 400 brokers the same weight as the controllers.

**Cost.** None.

**Test.** `LauncherReportsTest.keepsBrokersOfDenseHostThroughHangupAndInterrupt`.
