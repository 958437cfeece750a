# A reconnecting client escaped the quotas on request time and mutations

**Found by** a model-run security test.

**Symptom.** With a connection for each request, a client sent 1,185 requests/s instead of 4. Old versions of CreateTopics, CreatePartitions and DeleteTopics escaped `controller_mutation_rate` in the same way.

**Cause.** A throttle follows the response and suspends only its connection. Only the byte quotas [admitted new connections](reconnecting-client-exceeds-quota.md).

**Fix.** A connection's first request after its authentication waits for the current throttle of its request quota. Its first mutation waits for the debt that the controller has last reported to this broker for an old version.
Refusing old versions was rejected: librdkafka sends them, and would fail where it now waits.

**Cost.** A new connection of a client in debt waits up to 1 s, and its first mutation for the whole debt, without being told. Each broker grants an old client one mutation before it knows the debt.

**Tests.** `RateQuotaTest.appliesRequestThrottleToClientThatReconnects` and `appliesMutationThrottleToOldClientThatReconnects`.
