# A cluster that many teams share

The README listed an audit log, OAuth, request quotas and secured HTTP endpoints as missing. The constraint was that none of them may cost a cluster that does not use it.
Options marked "not built" were rejected by reading the code, and have no numbers.

## Where a change is audited

| Option | Outcome |
|---|---|
| One wrapper around each API, which reads the response | Not built: `ResponseWorker` drops the response of a closed connection, so a client could avoid its line by disconnecting |
| On the controller | Not built: it knows neither the client's address nor the deletions of records and groups, and it would need new messages |
| Where the result reaches the broker | Chosen. `AdminForwarder` covers most APIs with one exhaustive `switch`, and logs per slice, which paces a large request |

The price is a lost line if that broker crashes between the commit and the answer. The values of a change that timed out are omitted, because nobody has
validated its keys, and one could be a password. A change of log levels is logged before it applies, since it can disable the logger.

The previous limit of one denial in 5 s let one misconfigured client hide all others. A plain rate limit has the same defect, so `DenialLog` drops repetitions and limits each source.

## Tokens

Nimbus JOSE + JWT does the verification, the cache, the rate limit and the tolerance of outages. The class is in `node`, because
`ClassPreloader` loads every class of the `broker` module at each start. Keys are fetched for the first token and not at the start, so a broker restarts during an outage of the issuer.
A fetch blocks the worker for tokens, and so other token logins, for up to its timeouts. A refresh thread would avoid that for one login an hour, and was not worth a second mechanism.

An unavailable JWKS closes the connection without an error: the Java client retries a disconnect, but fails its calls on an authentication error.

The guess was that every client survives an expired session by reconnecting. `SecuredClientMatrixTest` was run once with `connections.max.reauth.ms=3000`. The Java clients, confluent-kafka, KafkaJS and
Sarama passed through the failover. kcat 1.7.1 and kafka-python 2.3.0 failed: neither authenticates again, all their connections expire together, and kcat exits once every broker is down.
Kafka's rule closes those connections too, so the manual names the limit, and that test keeps running without the setting.

## HTTP

| Option | Outcome |
|---|---|
| SCRAM users with ACLs | Not built: the endpoints matter most when a node has no metadata, and each scrape would hash a password |
| Client certificates | Not built: Kubernetes probes present none |
| A file of random passwords | Chosen: it reuses the reader, the mode check and the reload of the cluster secret. 32 random characters need no limit on attempts |

A node's URL may name a wildcard address, so the local commands pin its certificate instead of verifying a host name. The JDK's server keeps its first `SSLContext`, hence `DelegatingSslContext`.

## Quotas

**Mutations.** The first design charged them on the broker, like bytes. But each broker names itself as the controller, so 400 brokers would have granted 400 times the quota, and a broker knows neither the default
partition count nor whether a creation will succeed. The broker now only selects the quota, and the controller charges the records that it plans. A request without a quota has the bytes of level 7.

**Request time.** Every step of a request already runs in `runContained`, so `RequestTimer` measures there, and reads the clock only if a quota applies. It is wall time: a collector's pause is charged to
the client that it hits, and a debt is capped at 11 s. Work on workers and in the replication tick is not charged. Most responses start with their throttle time, so `ClientRequest` overwrites
those four bytes instead of changing each handler.

**Connections.** Kafka stops accepting. Here a connection's reads are suspended, which does not stop its TLS handshake, so the queue is bounded to a second of the rate, and the rest is closed before any TLS work.

## What was measured

With `-Xlog:class+load`, a default broker and controller load no class of Nimbus or of `JwksTokenVerifier`. In one manual run, a librdkafka 2.14.1 producer with tokens of 6 s authenticated again 8 times in 20 s,
and all its 200 records were acknowledged without an error.

The cost of the unused features was not benchmarked. By the code, a request gains a few null checks and comparisons of references, and no clock read or allocation.
The seeded runs set no quota and use no SASL, so only tests of single components and of real processes cover them.
