# Open: consumers of large records displace each other's responses

**Found by** a model-run test of the [buffer accounting](../buffer-accounting.md). Release 0.8.0 has it too.

**Symptom.** Eight consumers of 7 MB records, at 10 MB/s each, got no record from a broker with 512 MiB in 25 s, and were disconnected 823 times.

**Cause.** A response's first batch ignores the allowance. Each one took the client memory above its limit, which closed the oldest holder, the one nearest to completion. That consumer reconnected and displaced the next.

**A fix that was undone** (9d0607d6). Such a response waited in one queue until it fitted, and those consumers got 85 records without a disconnection. A later test found that they then starved all others:
a live consumer got 19 of 497 records, and another backlog's consumer 48 instead of 103,312. Every batch above the shrunken allowance waited behind the large ones, and each waiter kept its disk reservation.

**Left to try.** Admit a response at once if it is at most a 16th of the limit and fits. Release the disk reservation while waiting, and read again after the admission.

**Test.** `BacklogMemoryTest.servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory` is expected to fail.
