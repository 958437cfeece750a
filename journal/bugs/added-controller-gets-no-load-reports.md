# An added controller got no load reports

**Found by** a model-run test of the operator's tools.

**Symptom.** After a controller was replaced, and while the new one was active, no replica of a dead broker was rebuilt, the balancer saw no traffic, and `/metrics/load` was 0.

**Cause.** `MetadataObserver.watchControllers` kept one listener, and the session's replaced that of `LoadReporter`. The reporter kept the controllers of the broker's start.

**Fix.** The observer keeps all listeners. Each other listener setter of the servers has one caller per object.

**Cost.** None.

**Test.** `LoadReportTest.reportsToControllerThatIsAddedWhileBrokersRun`.
