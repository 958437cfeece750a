# A full disk halted brokers in a German locale

**Found by** a model-run test of the core.

**Symptom.** With `LANG=de_DE.UTF-8`, all three brokers exited when their disks filled.

**Cause.** The JDK reports ENOSPC only as the text of `strerror`, which the C library translates. The detection of refused connections reads such a text too.

**Fix.** `bin/quorumlog` sets `LANGUAGE=C`, which turns the translation off and leaves the character set alone.

**Cost.** System errors in the logs are always English.

**Test.** `LauncherReportsTest.runsNodesWithUntranslatedSystemErrors` checks the environment of a broker, so it needs no installed translation.
