# Saturated machines

Three open defects had CPU starvation in common. All runs here used 8-core virtual machines, with shell loops as the competing load.
Each figure is one run unless it says otherwise, and the machines' speeds differ.

## The first change after a controller failover

Temporary log lines traced three failovers (5 controllers, 6 brokers, 3,000 records/s, 24 busy loops). Milliseconds:

| Step | Runs |
|---|---|
| Active, until the first request is decoded (connection, codec) | 107, 121, 63 |
| That request, until it is decided | 76, 218, 116 |
| Its answer, after two brokers report the offset | 42, 39, 95 |
| The change itself, until it is appended | 131, 109, 136 |
| Commit | 2, 32, 2 |

The suspects were the observers' source switching, the two-broker rule and a backoff in forwarding. None showed. The second and
fourth rows take under a millisecond for later requests. A standby had never run them, and the AOT cache holds neither the method
handles behind `WireCodec`'s reflection, nor records' `equals` and `hashCode`, nor pattern switches.

`RequestWarmup` now runs each common request on every controller against a scratch image, and the training run changes topics after
its failover. In two more traces, the first change was appended 239 and 104 ms after activation, instead of 356, 487 and 410 ms.
With one sequential writer, five kills and five pauses took 171-284 and 376-505 ms beside 12 busy loops, and 289-564 and 428-653 ms
beside 24. The old code took 310-428 and 385-652 ms beside 12 loops on another machine, and was no slower than the new beside 24.
So the independent check's 2.8 s was not reproduced with this writer. The benchmark's probe, which starts a request every 5 ms,
did exceed a second: its medians fell from 930-1,250 ms to 535-900 ms.

What remains is about 25 wake-ups in sequence, each of which waits for a core. Short scheduler slices (`sched_setattr` with 100
and 500 us) were expected to shorten that wait, and did not: medians of 958 and 1,082 ms with 100 us.

## Where the second goes

The independent check's harness (11 nodes, their clients and 24 busy loops, load average 60) still exceeded a second. A temporary trace recorded
every message, and the wall and CPU time of every task.

**The time is spent in run queues.** Tasks with 0.1 to 1 ms of CPU often took 20 to 60 ms. With no fault at all, creating a topic took a median of 352 ms and up
to 859: about 22 wake-ups in sequence. Cold code added three tasks of 4 to 9 ms of CPU, each 66 to 160 ms long. A killed JVM needed 175 to 300 ms to close its sockets.
Young collections of 11 to 151 ms fell into half of the failovers.

Scheduler settings were changed for all threads of the running nodes, in rotation. Each figure is the median of 16 to 43 topic creations without a fault:

| Setting | ms |
|---|---|
| Default | 352 |
| Slice of 0.1, 1 and 10 ms (`sched_setattr`) | 478, 347, 350 |
| `SCHED_BATCH`, so that a woken thread does not preempt its waker; also with slices of 0.1 and 1 ms | 274; 417, 333 |
| Compiler threads at nice 19 | 595 |
| Nice -10, which needs a privilege | 134 |

No hint that an unprivileged thread may set helps: the means of the default and of `SCHED_BATCH` were 391 and 382 ms. So 9a1a819 takes wake-ups off
the path. Brokers keep a connection to each standby, the winner announces itself before its first commit and holds their requests, and voters link the election's codecs at start-up. The three
changes were measured only together, on a faster machine than the trace, in three alternating runs. Medians in milliseconds:

| Step | Kill, before | After | Pause, before | After |
|---|---|---|---|---|
| Detection | 247 | 168 | 308 | 310 |
| Pre-vote and vote | 96 | 76 | 88 | 33 |
| First commit | 70 | 53 | 54 | 45 |
| Active, until the client has its answer | 379 | 214 | 274 | 191 |
| Total (worst) | 763 (1,057) | 569 (805) | 857 (2,401) | 619 (2,166) |
| Trials of 1 s or more | 2 of 15 | 0 of 30 | 3 of 15 | 4 of 30 |

Nothing in the change explains the faster detection of a kill. In the four slow trials the successor was active within 461 ms, and in three of them a broker stalled for long enough to leave ISRs.
Without busy loops (`bench -w quarter --rate 3000`, five controllers, eight kills a run), the next configuration change took medians of 150, 126 and 124 ms before, and 117, 118 and 99 after.

**The share of the CPU decides.** With a session per node, which needs no privilege and makes it a scheduler group of its own, the worst of 24 trials took 479 ms. At nice -10
the worst of 20 took 585 ms, so the systemd unit sets that. A foreground node does neither by itself: a new session would detach it from its terminal, and its priority is the operator's choice.

**A leader that lost only its inbound packets** kept its followers waiting with heartbeats until TCP's window was full, and its resignation then never left. It now stops sending after
90 ms without a quorum's response. Six saturated trials went from 786 (893) to 595 (784) ms, in one run each and with other commits in between.

Six minutes of `bin/bench-noisy` at 81925a9 caused no election and no fencing.

Not done: a broker that fetches from the paused leader changes its source only after another controller reports a later commit, which was seen 120 to 210 ms after the activation.

## Thousands of partitions

Three brokers created 60,000 partitions x 3 beside 24 to 48 busy loops. The causes came off one at a time.

1. **One task opened all replicas of a change**, and one frame then opened all their sessions. Replicas are now opened in slices
   of 1,024, each link has a window of as many unanswered openings, which a write or read bypasses, and an observer yields
   between entries. An unopened replica refuses retriably. Opening it on demand was rejected, because a request can arrive from a
   callback that is iterating over the peer's followers. Only opening is deferred: a role change must be applied before the broker
   reports the offset, because elections rely on that.
2. **A stall of 350 ms shrank every shared ISR**, 20,000 in one entry. Applying it stalled the next broker, and the expansion
   stalled it again. A follower of an idle partition lacks nothing, so it now leaves at the next write or after 10 s. The price is up
   to 50 ms and a controller round trip for that write. Proposals are limited to 1,024 partitions each.
3. **Young collections** copied 32 MB of surviving objects: up to 260 ms beside 24 loops, and beside 48 five fencings for silence.
   With a pause goal of 20 ms and a young generation of 4 to 32 MB, the longest pause beside 24 loops was 101 ms.
4. **The fencings for a stalled loop** were not caused by the creation at all, and happened on an idle machine too. ListOffsets
   confirms the leadership of each partition. After 100 ms each confirmation starts a barrier, and each barrier's callback
   scanned all 20,000 confirmations. They now share one pass.

The run beside 24 loops then passed without a fencing. It still shrinks the ISRs of written partitions when a broker spends more than
350 ms on one request for 20,000 partitions.

The rest of the client timeouts at this size are the stock clients' own: `Admin.listOffsets` for 60,000 partitions keeps its thread at
100% for tens of seconds while the brokers are nearly idle.

## Details of the rules in 0.9.0

**Idle time at full size.** At [full size](../docs/performance.md#full-size), machines that were a quarter idle shed records in some runs, and those that were a sixth idle stalled writes for seconds without a fault.
