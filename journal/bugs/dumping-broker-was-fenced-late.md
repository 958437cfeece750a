# A broker that wrote a core file was fenced late

**Found by** a model-run test of [pause reports](../pause-reports.md), before the release.

**Symptom.** A broker with 1.8 GB of resident heap got SIGABRT, and was fenced after 2.5 s instead of 0.4 s.

**Cause.** The thread that writes the core file is runnable, so the watchdog reported a pause.

**Fix.** It ignores threads whose kernel flags show that they are dying.

**Test.** `ProcessThreadsTest.ignoresThreadThatWritesCoreFile`.
