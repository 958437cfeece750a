# `poll()` of Java 2.8.2 threw at a coordinator change

**Found by** a model-run test of clients.

**Symptom.** "Unexpected error in fetch offset response: The coordinator is not available."

**Cause.** That client does not retry `COORDINATOR_NOT_AVAILABLE` in OffsetFetch.

**Fix.** OffsetFetch answers `NOT_COORDINATOR` instead, on which clients find the coordinator again. librdkafka keeps its own error.

**Cost.** None.

**Test.** `CoordinatorFailoverTest.newLeaderWaitsForItsHighWatermark`.
