# A lookup during its coordinator's fencing did not arm librdkafka's disconnection

**Found by** a model-run review of a test change, and shown on real processes with a wire client that names itself librdkafka. `CoordinatorWaitTest` had failed for this reason, and a delay of 100 ms in the test had hidden it.

**Symptom.** A FindCoordinator request just after the crash of the coordinator's last replica got `COORDINATOR_NOT_AVAILABLE`. Its connection stayed open after the coordinator's return, so nothing ended [the client's wait](librdkafka-waits-for-fenced-coordinator.md).

**Cause.** `CoordinatorWait` read the metadata when the request arrived, but the response waits for the fencing.

**Fix.** The response's error starts the watch. It has no other cost.

**Test.** `CoordinatorWaitTest.disconnectsLibrdkafkaThatHasGivenUpItsLookupOnceGroupHasCoordinator`, without the delay.
