# Java consumers stall for seconds after a rack's loss

**Found by** the independent check, a model-run test, in two of eight runs.

**Symptom.** Consumers stalled for 1.6 and 3.5 s, while producers stalled for under 0.5 s.

**Cause.** The client's backoff. A consumer of a narrow topic has connections to its leader, its coordinator and about one other broker. If the rack takes those, it dials brokers from its old metadata, a third of which are dead.
A refused connection while a refresh is due counts as a failed refresh, even if it was the fetcher's reconnection to the old leader. Each doubles the wait, from 100 ms up to `retry.backoff.max.ms`, which is 1 s.
Four such waits are 1.5 s, and six are 3.5 s. A producer has connections to other brokers.

The clients' logs show that sequence. This is the slowest of 79 affected consumers in one run, in ms from its leader's loss:

    0 refused by 8;  184, 482, 699 by 11 (its leader);  931 by 2;  1116 by 11;  1753 by 5;  1854 by 11;  2727 new metadata

Four alternating runs with 12 brokers and 240 consumers on four saturated cores:

| Consumers' `retry.backoff.max.ms` | Producers' stall | Consumers' stall |
|---|---|---|
| 1,000, the default | 1,369 and 1,453 | 2,294 and 5,957 |
| 100 | 1,288 and 1,512 | 1,427 and 1,646 |

The stall is the maximum of a few random choices, so two runs of a build cannot show a regression.

**Fix.** None: it is still open. No live broker hears from the consumer during those waits. Metadata responses could omit the other brokers of a leader's rack, so that the consumer knows only one dead broker.
That was not built: a broker cannot tell a Java consumer's request from that of a client which needs the whole list. `retry.backoff.max.ms=100` on the consumer avoids the long stalls.

**Test.** None. The client's choices are random and not seeded.
