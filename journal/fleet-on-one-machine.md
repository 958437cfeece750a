# 400 brokers on one machine

With 32 cores, each of 400 brokers has 0.08 core. Most experiments used the same density on 8-core virtual machines: 100 brokers and
50,000 partitions. A figure is one run unless several are listed, and the machines' speeds differ.

## The floor

Every path runs with cold caches, and most of it is interpreted: encoding one heartbeat took about 60 us. Each broker applies each
change, so a failover costs 400 times one broker's share. A profile of the 600 ms after a kill showed 94% busy CPUs and about 17 ms of
Java code per broker, which alone is 210 ms for 400 brokers on 32 cores. All brokers also share one disk, whose 21,000 syncs a second make one
round of 400 syncs last 19 ms. So the targets of 50 ms for the spread and 100 ms for a failover are out of reach on one machine with this runtime.

## The first start collapsed

Topic creation saturated the CPUs, brokers were silent for 350 ms and were fenced, and each fencing gave all brokers 1,500 changes to
apply: 656 fencings in two minutes. The causes came off in this order.

1. **Fixed timeouts.** [control-plane-trade-offs.md](control-plane-trade-offs.md) has the comparison. Late heartbeats were not enough as
   a signal. At 400 brokers they stayed punctual while main loops and syncs did not, and leaders handed over 1,390 partitions in one creation. Heartbeats now carry that
   delay too, and it extends the replication timeouts but not the session. The next creation caused 2 ISR requests instead of 731.
2. **Compilers and collector threads** took over half of a broker's CPU. With more than four brokers per core, the launcher now selects
   C1, the serial collector and `nice -n 10`. Three alternating runs:

   | Options | Start (s) | Creation (s) | Elections in it | Median RSS (MB) | Idle cores 20 s later |
   |---|---|---|---|---|---|
   | Default | 42, 43, 44 | 42, 40, 43 | 4, 2, 6 | 207, 213, 205 | 0.019, 0.018, 0.018 |
   | Dense | 26, 31, 27 | 17, 18, 16 | 0, 0, 0 | 139, 138, 138 | 0.027, 0.027, 0.027 |

   One dense run fenced a live broker. The idle windows differ in age: a broker's first retention sweep and checkpoint fall in its first 90 s.
3. **G1 grew a controller's heap from 96 MB to 2.3 GB around 12 MB of live data.** Slow collections look like a need for memory, and each
   later collection then waited for new pages, for up to 1,053 ms. With `GCTimeRatio=1` and small steps, the longest pause was 185 ms, in a heap of 172 MB.
4. **Restarting all 400 brokers caused over 40 elections.** The watchdog's probe waited behind seconds of registrations, so a busy loop
   counted as hung. Each successor then had 300 ms to apply that backlog, and resigned too. The watchdog now counts any finished
   request as progress, and the activation timeout grows with the unapplied log. 100 brokers had never shown this. After the
   fix, 40 brokers with the same 200,000 partitions restarted without an election; that shape was not run before it, nor 400 brokers after it.

## Smaller changes

These were not timed alternately.

| Change | Effect |
|---|---|
| Periodic timers share a grid, and standbys and observers exchange fewer statuses | Main loop: 148 to about 110 wake-ups a second |
| Idle replication links send a keep-alive every 400 ms instead of 100 | To 47 wake-ups; 0.026 to 0.020 idle core |
| A broker indexes and reports only its own partitions, and changes are applied in the columns | Not measured alone. With fewer wake-ups, the spread fell from 298-952 to 216-529 ms |
| Brokers reconnect to a failed controller, and connect to its successor, after a delay | Not measured alone. A controller failover fell from 516-682 to 343-384 ms |

## Wrong guesses

- Huge pages gave dense brokers nothing measurable (0.024-0.026 idle core against 0.026), and one such run had a 410 ms collection that got an idle broker fenced.
- An idle I/O class for the brokers did not speed up another process's syncs: 18.3 and 15.8 ms against 18.6 and 16.9.
- Memory was expected to be the limit, and is not in steady state. It is in a restart of all brokers, which grew from about 90 to
  300 MB of private memory each and exhausted 125 GB. [control-plane-overload.md](control-plane-overload.md#memory) has the cause.

## Not built

Holding a failover's batch back from unaffected brokers would let the affected ones finish first on a shared machine. On separate machines
it would only delay the metadata that clients need.

## The phases of the control-plane benchmark

| Phase | What is measured |
|---|---|
| `idle` | Each node's CPU and RSS, after `warmupSeconds` |
| `kill-broker` | `writable` and `spread`, and the time from the restart until the broker lists itself in Metadata |
| `kill-controller` | `metadata`, and the time from the restart until the controller has applied the whole log |
| `kill-rack` | The stages and costs of the loss and the return of [a rack of simulated brokers](../docs/development/benchmark.md) |
| `request-overload` | The answered rate of `--request-rate` further heartbeats and observer requests to the active controller |
| `topic-overload` | The rate at which 16 clients create and delete topics |
| `history` | The time to write `--history-records` topic configuration records |
| `restart-all` | All brokers are killed and started at once: the time until they serve, and until all leaders and ISRs are restored |
| `snapshot-all` | The same without their copies of the metadata, so that each fetches a snapshot if the log has been trimmed |
