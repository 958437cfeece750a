# Freeing clients from a silent broker

**Problem.** A frozen broker or a dead machine closes no connection. The partitions had new leaders after 0.4 s, but default clients waited for their own timeouts:
30 s in Java and 60 s in librdkafka. [remaining-limits.md](remaining-limits.md) called that impossible to fix on the server, which was wrong.

Two conditions limit every option. A producer without idempotence must not store a batch twice because of it, and a false suspicion may cost only a reconnection.

## A frozen process: a watchdog on its host

| Option | Result |
|---|---|
| Kill the frozen broker | Not built: a pause of one second would cost a restart |
| Pass each socket to a helper | Not built: a crash would close no socket until the helper had |
| Take the sockets with `pidfd_getfd` only during a freeze | Taken |
| `shutdown` on them | The resumed broker still reads the buffered requests, and stores batches that the client has repeated. `connect` with `AF_UNSPEC` resets the connection and discards them |
| Shut the listener down | The resumed broker would have to repair it. The watchdog instead accepts and closes new connections |

A shared table has one entry per descriptor. The broker withdraws the entry, by compare-and-set, before it starts a request that must not be repeated, and grants it again when the
response has reached the kernel. So a producer without idempotence is reset unless one of its batches has been appended and not answered. In that case only the frozen broker knows the outcome, and the producer stays.
The first version cleared the entry at the close, and then took that for a reset, which would have dropped the last requests of an `acks=0` client.

The watchdog is an interpreted JVM: 20 MB of private memory and 0.25 CPU-seconds at its start. A dense host runs none.

## A dead machine: the other brokers

The controller announces a fenced broker whose heartbeat connection is still open 0.8 s after its heartbeat was due. The watchdog resets that connection too, so the announcement
follows only where the host has not helped. A flag in the fencing record would have come 0.4 s earlier, but also for every short pause.

| Client | What frees it |
|---|---|
| librdkafka | Any metadata refresh, because it drops a broker that the response omits. One refused Produce, or a closed connection, causes it |
| Java consumer | A refresh, which `FETCH_SESSION_TOPIC_ID_ERROR` causes. It may choose the silent broker for that request, and its coordinator's connection is out of reach |
| Java producer | It keeps waiting for an omitted broker. `REBOOTSTRAP_REQUIRED` closes all its connections, so it is sent only to idempotent producers, and only if they name a topic with a replica on that broker |

The first version also closed connections with a batch in progress. `ProducerRetryTest` showed that librdkafka could then store it twice.

**The rebootstrap has a risk.** The producer then knows only its `bootstrap.servers`. If it draws the dead one, all its partitions wait for the connection timeout. If that is the only one, it waits until the
broker returns. No broker can see the list.

It was first on by default, with the advice to list two brokers. That was wrong. A model-run test cut a rack off the network: with both bootstrap servers in it, 7 of 8 producers wrote nothing for the 85 s observed, and with one, 4 of 8
stalled for 30 s on all partitions. Without the rebootstrap only the dead leader's partitions wait. So `silent.broker.rebootstrap.enable` is off. Sparing brokers that have served a bootstrap connection would not do, because a restart forgets that.

Java producers then get no forced refresh either. By the client's source, a batch behind one at the silent broker would end every drain for its new leader.

**Producers without idempotence** stay with a silent broker if a batch may have been appended there, because their retry would store it twice. `silent.broker.duplicates.accept` frees them too.
It is off because it causes duplicates. The expected stall is that of the idempotent producers below; it was not measured with the switch on.

## Result

Three brokers on 12 shared cores, one topic with six partitions, default settings, one run per column. The dead machine is emulated: the watchdog is killed, the broker gets SIGSTOP, the rebootstrap is enabled, and `bootstrap.servers` lists
the other two. Cells count the clients that recovered within the 7 s observed, with the longest stall in seconds. An earlier run without either mechanism freed 0 of 42 producers.

| Clients | Frozen | Dead machine |
|---|---|---|
| Java producers: busy, slow and synchronous | 18 of 18, 0.74 | 18 of 18, 1.37 |
| Java producers that write only to the victim | 6 of 6, 0.76 | 0 of 6 |
| Slow Java producers without idempotence | 6 of 6, 0.75 | 0 of 6, by design |
| Java consumers of both group protocols | 12 of 12, 0.76 | 12 of 12, 0.97 |
| kcat consumers | 4 of 4, 0.68 | 3 of 4, 1.12 |
| librdkafka 2.14 producers with idempotence | 8 of 8, 0.99 | 8 of 8, 1.37 |
| The same without it | 8 of 8, 1.01 | 0 of 8, by design |
| librdkafka 2.0 producers with idempotence | 4 of 4 | 0 of 4: it keeps an omitted broker |
| The same without it | 1 of 4 | 0 of 4 |

The last four rows are from later runs on a busier machine. A producer without idempotence stays if the freeze catches one of its batches between append and response, which depends on its rate.
