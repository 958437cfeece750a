# Consumers of large records displaced each other's responses

**Found by** a model-run test of the [buffer accounting](../buffer-accounting.md). Release 0.8.0 has it too.

**Symptom.** Eight consumers of 7 MB records, at 10 MB/s each, got no record from a broker with 512 MiB in 25 s, and were disconnected 823 times.

**Cause.** A response's first batch ignored the allowance. Each one took the client memory above its limit, which closed the oldest holder, the one nearest to completion. That consumer reconnected and displaced the next.

**A fix that was undone** (9d0607d6). Such a response waited in one queue until it fitted. Those consumers then starved all others: a live consumer got 19 of 497 records, and another backlog's consumer 48 instead of 103,312.
Every batch above the shrunken allowance waited behind the large ones, and each waiter kept its disk reservation. A holder was closed after 3 s, even while it read.

**Fix.** `ResponseAdmission` admits a first batch above the allowance before its disk read.

- It waits only if less than a quarter of the limit would stay free, which is where connections were about to be closed.
- A small one bypasses the queue within a separate eighth of the limit. The queue is fair by bytes, so a medium one passes the large ones without starving them.
- A waiting request holds no disk reservation. After 1 s it is answered without that batch, and its connection keeps the position.
- A holder is closed only if others wait, and its socket has taken nothing for 3 s or the response is 30 s old.

| One run each, 25 s, on shared cores | Before (by the earlier tests) | After |
|---|---|---|
| 512 MiB, 8 consumers of 7 MB at 10 MB/s | 0 records, 823 disconnections | 67, none |
| The same at 3 MB/s, beside a live consumer and one of a backlog of 1 kB records | 0, 497 and 103,312 | 18, 500 and 608,720 |
| 12 that process each record for 2 s, beside the same two | 99, 501 and 620,064 | 95, 499 and 400,000 |
| 2 GiB, 24 at 3 MB/s, beside the same two | 0, 400 and 341,584 | 64, 496 and 125,920 |
| 512 MiB, 40 consumers of 1 MB at 1 MB/s | 743 disconnections | 718 records, none |

A response also probed further partitions after its first batch had filled it, and its read-ahead probed all of them. Each probe loads a whole batch. Without those, eight fast consumers of 64 partitions got 2,496 MB in 20 s, against 160 MB with the admission alone and 627 MB before it.

**Cost.** Under that pressure a Fetch can exceed `fetch.max.wait.ms` by 1 s, which also delays the consumer's other partitions. At 512 MiB, 7 MB batches are sent one at a time.
A consumer that prefetches and then pauses keeps its memory for up to 3 s: with 8 MB of client memory, beside 30 producers, 30 such consumers of 900 kB got 165 records instead of 381. A response within its allowance takes no part in any of this.

Two defects of this fix have their own files: [slow consumers throttled fast ones](slow-consumers-throttle-fast-ones.md), and [waiters lost their tiered blocks](waiting-responses-lose-tiered-blocks.md).

**Test.** `BacklogMemoryTest.servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory`, `servesSmallBatchesAtOnceWhileLargeOnesWait` and `waitsOnlyOnceForClientsThatDoNotReadLargeBatches`.
