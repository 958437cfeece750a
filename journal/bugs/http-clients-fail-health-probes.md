# Other HTTP clients, or a DNS outage, failed the health probes

**Found by** a model's review of the dependencies, and shown by model-run tests.

**Symptom.** `/health/live` failed on healthy nodes, so liveness probes would restart them: with HTTPS while DNS did not answer, beside 64 idle keep-alive connections, and beside 40 stalled clients.

**Cause.** The JDK's HTTP server reads each handshake and request on one of a few blocking threads, makes a reverse lookup for each TLS connection, and refuses connections beyond its limit.

| Option | Result |
|---|---|
| A resolver provider without reverse lookups, and a limit on idle connections | Leaves the stalled clients, and changes the whole JVM's resolver |
| A separate port for probes | A new setting, and the same failure on that port |
| Netty's HTTP codec | Chosen. Netty already serves every other socket |

**Fix.** One event loop reads handshakes and requests without blocking, and resolves nothing. A connection beyond the limit replaces the least recently used one of the host with the most.
Health paths have their own threads, and their responses fit one write, so no client can hold those. `DelegatingSslContext`, which only served the JDK's server, is gone.

A later test found that the first version answered neither a client that half-closes, such as `nc`, nor bare line feeds or more than four pipelined requests. It now does.

**Cost.** One more jar and one thread. A client may take 30 s instead of 5 for its request.

**Test.** `HttpEndpointsTest.answersProbeBesideAnyNumberOfOtherClients`. The DNS case has no test in the suite, which cannot replace the resolver.
