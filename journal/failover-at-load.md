# A failover at full load: hops, cold code and the return

**Problem.** On separate machines at the design load per broker, 0d59a36 stalled producers for 1.5 s after a crash, and for up to 5.2 s when the broker returned.
The controller committed in 13 ms. The rest was a sequence of hops through busy brokers, each running that code for the first time.

Each stage now logs an event (`NodeEvent`), in place of the benchmark's patterns for log wording. Times are in milliseconds. "Local" runs had 4 brokers with 2,000 partitions on a machine
whose load average was 40 to 100 on 32 cores, so only their CPU times and counts mean anything. **No change below has a wall-clock gain of its own that was measured.** The effect of all
of them together is in [docs/performance.md](../docs/performance.md).

## The hops

| From the crash | 0d59a36 | Now |
|---|---|---|
| The kernel frees the memory and closes the sockets | 1 | 1 |
| The controller probes, and peers report | 1 round trip | The same, with the removal proposals |
| The fencing commits | 1 round trip, 1 sync | The same |
| Peers receive it | 1 message, 1 sync | 1 message; they sync later |
| The leader confirms its ISR | 1 round trip, a second commit, a second sync | None ([leader-authority.md](leader-authority.md)) |
| The leader asks for the follower's position | 1 round trip | None if the follower has the leader's log end |
| The first batch is replicated | 1 round trip, 1 sync | The same |

Three traced kills on 48 brokers at 250,000 records/s (2881fd54: one commit, but none of the changes below) showed where the time was. Sockets closed after 24 to 60, the fencing was decided 30 later, and committed in 10 to 15.
Peers had applied it 13 to 120 after that, and needed another 126 to 217 until their ISRs had acknowledged the new epoch. The role changes took 1.5 to 4.1 of CPU and up to 27 of wall time: the loops were descheduled most of the time.

- **Direct start.** `Open` carries the leader's log end, and entries follow at once. A follower whose log contains that end accepts; any other ignores them and reports its position, which costs no more than before.
  Simulated with 10 ms links, the first write now commits within 30. The first version lost a high watermark that advanced before the acceptance, which `RandomFaultTest` found.
- **Messages before bookkeeping.** A peer that lost its link ended about 750 sessions before its removal proposal left. In two of those kills a proposal missed the fencing, and the controller seems to have waited its full 25 ms for
  the reports. The sessions now end a millisecond later, and a role change writes its `Open` messages in the same task.
- **Per-partition work was not the problem.** The plan was a tight loop over primitive arrays, but 750 changed replicas cost 2 to 4 of CPU, even cold. It was not built.
- **`FailoverDelay` is removed** (2e0d2f2a; it is in 0d59a36). It held consumers back for 250 so that they would not take the brokers' cores on a shared machine.

## What a Java producer does

From the source of kafka-clients 4.4:

- A retry skips `retry.backoff.ms` only if the leader epoch has risen since its last attempt, by a hint (KIP-951) or by Metadata.
- Two refreshes are at least 100 apart, and each reply without a higher epoch doubles that. So one stale reply costs 100.
- The k batches of a partition that were in flight are retried one per round trip, and the first that must wait ends the drain for the whole broker.
- After a graceful move, a new batch can reach the new leader before an older one has been refused by the old leader. It meets a sequence gap and backs off for 100, with no change of epoch to end that.
  The window is the old leader's response time, which is long if the same request has partitions that stayed and must commit. So failback moves whole topics. The gap still appeared in local runs.

## Cold code

[A later entry](broker-return.md) ends eager compilation on brokers, and changes the ISR entry and the failback below.

Three warm-up classes ran parts of the metadata work on a worker, and none ran a role change. They are removed (18851026). The AOT training run is the one warm-up, now with 1,000 partitions and a crash and return of each broker.

The wrong guess was that this would suffice. In local runs, planning the first fencing then took 21, 47 and 24, against 6 before. JDK 25 applies a training profile only at a method's first use.

| Local run, one kill each | C1 compilations on a peer in the first second | Deoptimizations | The controller's planning code is compiled |
|---|---|---|---|
| Training run only | 197 to 213 | 40 to 52 | During the fencing |
| `ClassPreloader`, which initializes the classes at start-up | 171 to 214 | 30 to 43 | During the fencing |
| That and `-XX:+AOTCompileEagerly` (taken) | 78 to 86 | 33 to 51 | At start-up |
| Training run, and `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | not counted | 6 to 8 | During the fencing |

Eager compilation without the preloader was not run. The preloader took 40 to 280, after the node had started. The deoptimizations hit the Produce, Fetch and flush paths, whose rare branches a failover takes for the first time.
Turning traps off avoids them, but its cost in steady state was below the noise, so it is not the default. The cache also cannot hold a record's `hashCode` or a pattern `switch`, which generate classes at their first
call: 20 on a restarted broker's first requests. The preloader links those of map keys.

## The return

- **ISR entry.** A restarted follower gets the live frames while outside the ISR, so it can show its latency without delaying a write (`PeerWarmup`). The first version admitted it after 2 s in any case. At full size it copied
  its backlog for 6 s, and a returning rack stalled writes for 11 s, so it now waits for the backlog and up to 10 s more. A limit on each single acknowledgement failed on the replacement of a WAL file, so the rule uses the mean.
- **Fewer entries.** One return made about 100 metadata entries, each applied by every broker. A leader now proposes expansions at most every 350 ms, and the controller merges the requests that arrive during a commit (`IsrProposalQueue`).
- **Failback** had one limit for the cluster, 2,500 leaderships a second. Now each broker gets steps of 128 that double while its heartbeats report no delay over 50, and none while they report one over 250.
  Steps of 64 took ten rounds on busy machines, each of which redirects clients.
