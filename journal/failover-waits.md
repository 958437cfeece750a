# The waits of a crash and a return

Times are in milliseconds.

## A receive window just below one segment

**Problem.** On `standard`, 7 of 12 returns of a broker stalled default Java producers for 1,702 to 1,953. Alternating with them, 0 of 12 did with `receive.buffer.bytes=1048576` (90 to 264). The kernel counted no drop and no window probe.

**Cause.** In such a return (1,801), four samples of `ss -ti` showed the broker's socket with the persist timer, `mss:31357` and `snd_wnd:31350`. With a loopback's MTU, the segment size is half of the largest window so far. Linux sends no partial segment until
the persist timer fires after about 210, and that segment is data, so it counts as no probe. The receiver rounds its window to the size of the segments that it gets, so the state lasts: eight timeouts for a Metadata response of 250 kB.
[The earlier note](client-backoffs.md#what-remains-at-a-return) had dismissed this cause after looking at a different, slow client.

**Fix.** Client listeners set `TCP_MAXSEG` to 16,000, which changes nothing up to jumbo frames.

| | Without | With |
|---|---|---|
| Returns above 1,000, of nine each, alternating on 32 quiet cores | 1 | 0 |
| Connections with a wait for the timer, of 5,000 in a socket test with random response sizes | 11 | 0 |
| Reads in that test | 704,275 | 719,346 |
| CPU time per 1,000 MiB sent to the listener in a socket test, median of seven; from it | 330; 730 | 650; 1,060 |

Limits of 28,000 and 21,000 left 11 and 5 of those waits, and cost as much. Each was a single wait: no socket test reached the lasting state. The returns are too few to show a gain, so the fix rests on the observed state, which needs a segment of about half the buffer.
The CPU cost is mostly BBR's, this kernel's default: with Reno it was a third as large.

**The limit may cost a tenth of the bulk rate on a loopback.** Without and with it, `bench bulk` reached 1,219 and 1,128 MB/s, and 499 and 581, on a contended host, and one consumer's replay 1,521 and 1,358. Four pairs on 8 cores of a busy machine gave
927 and 689, 795 and 834, 616 and 492, and 618 and 387. It stays, because networks up to jumbo frames are unaffected, and the stall was 2 s. Writing large responses in small packets with `MSG_EOR` might avoid both costs. Netty has no such call, and it was not built.

## Two bootstrap connections

**Problem.** A traced kafka-clients 4.4 recorded each request, response, connection and metadata update. In its first crashes, producers and consumers still lost a bootstrap connection together with their data connection, and so
[backed off](client-backoffs.md#two-backoffs-that-are-gone) before they asked for the new leaders. The rule that should have closed those connections had been tested only against an assumed request sequence.

Every traced client opened two. The rule recognized a first correlation id of 0, which only a producer's first connection has, and it skipped a connection that had carried nothing but ApiVersions.
With eight producers that list eight brokers, two of three crashes hit at least one such connection (computed).

**Fix.** The first eight correlation ids count, and no request is needed. In the traces both connections now close after 5 s. `JavaClientTest` counts the connections of real clients.

## The consumers' stall

**Problem.** On `standard`, crashes that stalled producers for 138 to 269 stalled consumers for 348 to 468 in nine of twelve cases, and for 797 and 834 in two.

| Wait | Cause | Outcome |
|---|---|---|
| Sleeps of 100, 200 and 400, without any Fetch | FindCoordinator was answered from the local image, so it named the crashed coordinator | It waits for the pending fencing, as Metadata does |
| Up to 500 | FindCoordinator waited behind the consumer's own Fetch | It ends that Fetch |
| Up to 500 | A Fetch ended only for a query that arrived after it had started, and only the request directly after an OffsetForLeaderEpoch was answered at once. A Metadata request in between defeated both | Both rules now ignore other requests. This was found in the code and reproduced in tests, not seen in a trace |
| 100, and then 200 if a refused reconnection coincides with the refresh | The crashed broker was both a consumer's leader and its coordinator, so two connections closed | **Remains.** The client counts the second as a failed refresh, whatever the broker is |

Release fe1d4cc6 answered FindCoordinator the same way, so this explains the stall but not why that release measured less. It was not run again.

## One crash and one return

`standard` on 32 quiet cores, six clusters of f9a6bf89 with and without the segment limit, three kills each. Cells are the median and the range, from the signal.

| Stage ends | First kill | Later kills |
|---|---|---|
| Sockets closed | 8 (3 to 11) | 7 (2 to 10) |
| Fencing decided | 12 (11 to 17) | 12 (8 to 18) |
| Appended | 16 (13 to 19) | 14 (10 to 20) |
| Committed | 20 (17 to 24) | 18 (14 to 26) |
| Applied by the brokers | 32 (31 to 36) | 29 (22 to 38) |
| Leaders reconciled | 68 (44 to 93) | 68 (47 to 81) |
| Writable, by the probe | 100 (78 to 163) | 90 (62 to 106) |
| Producers have the new leaders | 347 (274 to 484) | 127 (92 to 235) |
| Producers' stall | 502 (400 to 796) | 178 (138 to 269) |

The servers take about the same time in a first kill as in later ones. The difference is in the producers, whose scan of 6,000 partitions [is deoptimized](client-backoffs.md#where-the-stall-of-standard-goes) by the first error.
The floor for the servers is about 10. Their largest stage is the reconciliation, which takes one to three ticks, because the clients keep the machine busy. Dropping the tick on a busy machine [gained nothing before](broker-failover.md#rejected), and was not tried again.

The clients of the dedicated layout (eight producers with 1,000 partitions each, 160 groups, 8 brokers) then ran on one machine. Its host withheld 2 to 8 cores, and the longest latency without a fault was 212 to 680, so only the order of the steps is reliable.

| A crash, as the slowest producer of one run saw it | Time |
|---|---|
| The connection closes; Metadata is sent | 2; 5 |
| The fencing is decided; committed; applied by all | 19; 29; 47 |
| The new leaders are writable | 81 |
| The Metadata response is read, behind that connection's Produce responses; it is applied | 102; 114 |
| The retries, one round trip each, and the batches behind them are acknowledged | 218 |

| A step of a return | Time |
|---|---|
| The controller appends it; the new leader is writable | 10; 51 |
| The producer reads the refusal with its hint; it connects | 33; 36 |
| The restarted broker has answered ApiVersions | 69 |
| The retry is acknowledged | 126 |

Neither has a backoff. What remains is sequential round trips: one for the refusal or the Metadata response, two for a new connection, and one commit for each batch of a partition that was in flight.

| Six kills each, alternating in that run | The old bootstrap rule and FindCoordinator | Both fixed |
|---|---|---|
| Producers' stall in the outage | 419, 371, 309, 193, 219, 240 | 343, 297, 262, 235, 262, 245 |
| Consumers' stall in the outage | 425, 659, 375, 400, 430, 243 | 331, 335, 291, 369, 386, 265 |

The consumers' median fell from 412 to 333, within the noise of that host. No gain is shown for producers. The two changes were measured only together.

**The probe's second.** `writable` was 1,050 in one of the old build's kills, while the balancer moved partitions and producers stalled for 419. The probe knows only the replicas of its initial view, and looked them up again after 1 s. It now does so after 100, and
then at doubling intervals. The longest of six kills was then 235.

## What stands in the way

| Target | Limit | Measurement |
|---|---|---|
| 100 for a crash with one broker per machine | The time until writable, plus up to five sequential commits | Before these changes: writable after 50 to 80, a commit takes 14, and the best run stalled for 107. They were not measured on separate machines |
| 250 for a first crash on one machine | The clients' JVM | The table of stages: later kills meet it with the same servers' times |
| 50 for a return | Two commits and a connection, unless the old leader forwards batches, which [reorders callbacks](broker-failover.md#rejected) | The p99 without any fault is already 35, and a return is observed for about ten seconds |

A restarted broker on a saturated machine of the full layout took 0.7 to 3.1 s from its registration until it had applied that entry. It probably replays its metadata log then, with a seventh of a core. That delays the full ISR but no write, and was not examined.
