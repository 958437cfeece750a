# Fixed: FindCoordinator named a coordinator that had just crashed

**Found by** traces of Java consumers in a crash.

**Symptom.** Consumers whose coordinator crashed fetched nothing for 300 to 700 ms longer than producers stalled. No record was affected.

**Cause.** FindCoordinator was answered from the local image before the fencing. The consumer then slept, with a doubling backoff.

**Fix.** It waits for current metadata, and ends a Fetch that waits ahead of it ([failover-waits.md](../failover-waits.md#the-consumers-stall)).

**Test.** `CoordinatorLookupTest`.
