# Consumers of large records displaced each other's responses

**Found by** a model-run test of the [buffer accounting](../buffer-accounting.md). Release 0.8.0 has it too.

**Symptom.** Eight consumers of 7 MB records, at 10 MB/s each, got no record from a broker with 512 MiB in 25 s, and were disconnected 823 times.

**Cause.** A response's first batch ignores the allowance. Each one took the client memory above its limit, which closed the oldest holder, the one nearest to completion. That consumer reconnected and displaced the next.

**Fix.** Such a response waits in the `OversizedResponseQueue` until it fits. After 3 s without free memory the largest holders are closed until the first one fits. Merely admitting it would let clients that never read limit all others to one response in 3 s.

**Cost.** The waiting request keeps its disk reservation, so other backlog reads can queue behind it, and it can exceed `fetch.max.wait.ms`. A consumer that needs more than 3 s for one batch can still be displaced.

**Test.** `BacklogMemoryTest.servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory`.
