# Consumers of large records displaced each other's responses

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

**Fix.** `DisplacedConsumers` queues only the consumers that take part in the cycle. A displacement passes to the next connection of the same host and client id that [asks for the same records](new-consumer-inherits-displacement.md). After two of them, or two displacements of a queued consumer's response,
a Fetch reserves its last response's size before it reads anything, so a waiter holds no disk reservation and no tiered block. It keeps its position across requests, and may fill the whole limit but a 32nd.

It waits only for responses that take at most twice as long as its own, and displaces slower ones as before. That one rule covers fast consumers, slow ones and stalled ones, and needs no measure of a socket's progress.
A consumer that has never completed a response takes twice the age of its displaced one as its duration, so the estimate converges by exponential backoff.

Real processes at 512 MiB, old and new at the same time on three shared cores, mostly one run of 25 to 30 s each. Part of the runs preceded the corrections below.

| Consumers | Before | After |
|---|---|---|
| 8 of 7 MB at 10 MB/s | 0 records, 482 disconnections | 36, 25 disconnections |
| 36 of 1 kB records in librdkafka's default batches, at 1 MB/s | 32,670, and 15 consumers got none | 295,020, all consumers |
| 8 of 7 MB, unthrottled, two runs | 279 and 305 | 301 and 312 |
| The same at 50 MB/s, and at 1 MB/s for 70 s | 0 and 0 | 181 and 12, each consumer at least 1 |
| The same at 5 MB/s; a live one of 2 MB | 0; 67 of 68 | 16; 69 of 70 |
| 6 of tiered 5 MB at 3 MB/s | 0, and 675 MB downloaded | 20, and 190 MB |
| 8 of 7 MB that pause for 1.5 s | 84 | 90 |
| 24 of 1 MB at 200 kB/s; a live one of 1 MB | 1; 151 of 151 | 19; 151 of 151 |
| 2 of 6 MB at 1 MB/s; 2 MB at 12 MB/s | 14; 180 of 180 | 14; 181 of 182 |
| 2 of 7 MB at 1 MB/s; 2 MB, unthrottled | 6; 91 of 91 | 6; 91 of 91 |
| 2 GiB: 16 of 7 MB at 1 MB/s; 7 MB, unthrottled | 0; 61 of 61 | 0; 61 of 61 |

**Wrong guesses.** Eight unthrottled consumers stayed in the queue, and got 150 and 99 records instead of 183 and 238. A response that takes under 100 ms now ends its consumer's queueing.
The first version doubled the age at every displacement, also below a known duration. A slightly faster newcomer then took the others for slow, and got 16 records where they got 0 to 5.

**What remains.** Each consumer is disconnected a few times before it queues, which takes several durations of a response. In four 25 s runs on overloaded cores, one to three consumers had no record yet, and 8 at 1 MB/s had none. Much faster consumers of large records still displace the slow ones, which can then get nothing, as in the last row. Protecting those is what delayed live consumers in both earlier fixes.

**Cost.** A queued consumer gets empty responses while it waits. Any other Fetch with records pays two calls, and a large response one set entry.

**Tests.** `BacklogMemoryTest.servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory` and `queuesSlightlyFasterConsumerThatJoinsContendingOnes` fail without the fix. `displacesNoContendingConsumerForFastOne` and `servesMoreConsumersOfLargeBatchesThanFitWithoutDisconnection` are expected to fail.
