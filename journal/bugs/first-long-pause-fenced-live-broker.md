# A long pause fenced a live broker

**Found by** benchmark runs with 90 MB records, and with 400 and 1,000 brokers.

**Symptom.** Brokers in a garbage collection, or without a core, were fenced when their heartbeats were 0.3 to 3 s overdue.

**Cause.** The controllers had no evidence but the silence.

**Fix.** At level 9 the watchdog [reports a runnable thread](../pause-reports.md), which gives the broker the maximum session timeout. That file has the options and costs.

**Test.** `FalseFencingTest.fencesNobodyForFirstLongPause`, `PauseReportTest`, `WatchdogTest` and `ProcessThreadsTest`. The first used to stop the process, as does the test that requires a fencing within 410 ms, so no system could pass both. It now leaves a thread runnable.

**Still open.** A pause of the whole machine silences the watchdog too. `FalseFencingTest.fencesNobodyForFirstLongPauseOfWholeMachine` is expected to fail.
