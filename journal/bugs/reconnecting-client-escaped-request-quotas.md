# A reconnecting client escaped the quotas on request time and mutations

**Found by** a model-run security test.

**Symptom.** With a connection for each request, a client sent 1,185 requests/s instead of 4. Old versions of CreateTopics, CreatePartitions and DeleteTopics escaped `controller_mutation_rate` in the same way.

**Cause.** A throttle follows the response and suspends only its connection. Only the byte quotas [admitted new connections](reconnecting-client-exceeds-quota.md).

**Fix.** A connection's first request after its authentication waits for the current throttle of its request quota. ApiVersions, Metadata and DescribeQuorum, with which clients and the launcher start, wait for at most 200 ms. Its first mutation of an old version waits for the debt that the controller has last reported to this broker for an old version.
Refusing old versions was rejected: librdkafka sends them, and would fail where it now waits.

**What failed.** A model-run test broke the first version in two ways.
- It waited for the whole request throttle, up to 1 s, and the first response then imposed another. With 60 producers in debt, no kafka-python client of that quota could start (its limit is 2 s), and `cluster status` reported serving brokers as not serving (its probe waits for 1 s).
- Current versions also waited for an old client's mutation debt, 189 s in the test, even after a controller change, instead of getting `THROTTLING_QUOTA_EXCEEDED`. `MutationQuota.isPermissive` now selects both the mode and the wait.

**Limit.** A client that reconnects for each request of those three APIs gets 5 requests/s where one that stays connected gets 1. A longer wait breaks stock clients, and `connection_creation_rate` bounds the rest.

**Cost.** A new connection of a client in debt waits up to 1 s, and an old version's first mutation for the whole debt, also after a controller change, without being told. Each broker grants an old client one mutation before it knows the debt.

**Tests.** `RateQuotaTest.appliesRequestThrottleToClientThatReconnects`, `appliesWholeRequestThrottleToReconnectingClientOfOtherApi`, `appliesMutationThrottleToOldClientThatReconnects` and `refusesCurrentClientDuringMutationDebtOfOldClient`.
`limitsClientThatKeepsReconnectingToRateOfConnectedOne` is expected to fail.
