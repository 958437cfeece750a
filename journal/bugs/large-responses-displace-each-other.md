# Open: consumers of large records displace each other's responses

**Found by** a model-run test of the [buffer accounting](../buffer-accounting.md). Release 0.8.0 has it too.

**Symptom.** Eight consumers of 7 MB records, at 10 MB/s each, got no record from a broker with 512 MiB in 25 s, and were disconnected 823 times.

**Cause.** A response's first batch ignores the allowance. Each one took the client memory above its limit, which closed the oldest holder, the one nearest to completion. That consumer reconnected and displaced the next.

**A fix that was undone** (9d0607d6). Such a response waited in one queue until it fitted, and those consumers got 85 records without a disconnection. A later test found that they then starved all others:
a live consumer got 19 of 497 records, and another backlog's consumer 48 instead of 103,312. Every batch above the shrunken allowance waited behind the large ones, and each waiter kept its disk reservation.

**A second fix that was undone** (aa0b2a4e, bc634388, ff3558b2). A first batch above the allowance was admitted before its disk read, from a queue that was fair by bytes, once less than a quarter of the limit would stay free. Small ones bypassed it.
The eight consumers then got 67 records without a disconnection, and consumers of small records were not starved. Two model-run tests in turn found that ordinary live consumers suffered instead, at 512 MiB:

| Slow consumers; the live one | Without the fix | First version | With priority for fast consumers |
|---|---|---|---|
| 24 of 1 MB records at 200 kB/s; 1 MB, unthrottled | 151 of 151 | 8 | 151 |
| 2 of 7 MB at 1 MB/s; 2 MB, unthrottled | 91 of 91 | 40 | 90 |
| 2 of 6 MB at 1 MB/s; 2 MB at 12 MB/s | 187 of 188, no disconnection | | 89 of 190 |
| 2 of 7 MB at 255 kB/s; the longest delay of 2 MB | 0.4 s | | 26.5 s |

**Wrong guess: that bytes are the resource.** It is bytes times holding time. And the queue began at three quarters of the limit, so it delayed responses that had fitted before. Two slow consumers were enough for that, where the bug needs more, so the bug is the lesser harm.
Steady slow readers were also closed, apparently because the kernel shows their progress less often than every 3 s.

**Left to try.** Let nothing wait that fits into the whole limit, and queue only a connection that has just been displaced. Keep a waiter's tiered block, or it is downloaded up to 25 times. Stop probing further partitions once one batch fills a response,
which raised eight consumers of 64 partitions from 627 to 2,496 MB in 20 s together with the admission, and was undone with it.

**Test.** `BacklogMemoryTest.servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory` is expected to fail.
