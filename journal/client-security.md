# Client security, its limits, and what TLS costs

## Proving that every API is authorized

`ApiAuthorization` stops a broker that serves an API without a rule. But for 18 APIs the rule only says that the handler checks
each resource, and nothing tested that. `ApiCoverageTest` now reads the rights from docs/compatibility.md. It sends every version
with everything allowed except one right, and then with only the listed rights. The guess was that some handler had forgotten a
check, or that Kafka's generic error responses would fail in an old version. Neither happened. The defects were around the checks, and
[bugs.md](bugs.md) lists them.

## Producer ids

A partition remembers each producer for a day, so one application that creates a producer per record could fill the heap.

| Option | Outcome |
|---|---|
| Evict the oldest producers | Not built: an evicted producer's retry is stored twice |
| A cap per partition or broker | Not built: one client would lock all new producers out for a day |
| Limit InitProducerId | Not built: any broker issues ids, a client can invent them, and the memory is spent per partition |
| A token bucket per user, charged when a batch starts a sequence | Chosen: it needs no stored state, and running producers and other users are unaffected |

The bucket is in the leader's memory, so a restart refills it, and a follower holds the state that each of its leaders admitted. The
default is therefore a bound on accidents, not a heap budget.

## TLS

Commit bc44189 with the launcher's readiness probe for secured brokers. Each workload had one 8-vCPU machine, and the four variants
ran in turn, three times. The cells are records per CPU-second and produce p99 in ms.

| Encrypted | `dense`, 50,000 records/s | `quarter`, 7,500 records/s |
|---|---|---|
| Nothing | 34,287, 37,726, 34,039; 165, 87, 106 | 7,203, 5,895, 5,806; 438, 737, 274 |
| Clients, JDK | 31,876, 32,966, 31,720; 254, 301, 311 | 4,894, 5,078, 6,732; 291, 326, 660 |
| Everything, JDK | 26,251, 27,522, 28,202; 424, 320, 238 | 5,862, 4,240, 4,401; 412, 381, 397 |
| Everything, BoringSSL | 30,519, 31,882, 33,403; 307, 252, 172 | 4,604, 4,913, 4,562; 414, 393, 381 |

The `quarter` runs overlap, and their p99 is high even without TLS, so they give only the order of the cost. In `dense`, client TLS
triples p99 for 8% more CPU. The load generator's growing heap [added that latency](backlog-and-rebuild.md#traffic-shapes). The third BoringSSL run of `dense`
was repeated, because the launcher read a half-written address file before the load began.

BoringSSL saves 14% of the CPU time in `dense`, and nothing measurable in `quarter`. Both providers use the same code, and Netty chooses by
the class path. The JDK's stays the default: it is patched with the JDK, while a bundled native library would need a Quorumlog release.

## Client timeouts

No server change shortens a client's wait for a frozen broker, so the remedy is its configuration. The Java client needed only
`request.timeout.ms`. Shorter connection timeouts were expected to matter, and did not, probably because a fenced broker leaves the
metadata before the client reconnects. The stalls of librdkafka exceed its timeout by up to 2 s. Refreshing its
metadata every second lowered the median stall from 1.9 to 1.4 s, but not the worst one, and costs a request per client and second.
An earlier run gave 2.56, 1.64 and 2.71 s for its producer without that refresh, and up to 1.45 s for the Java consumer with a 1 s timeout.

## Details of the rules in 0.9.0

**Fetches of the signing keys.** Other tokens wait for a fetch, for at most 3 s,
so a broker fetches at most twice in 10 s, and repeats a failed refresh after ten times its duration.
