# Where the time goes at full size

[The runs of 0.9.0](rack-at-full-size.md) follow these.

## Questions

[The last full-size run](separate-machines.md#full) failed, and could not say whether its machines computed or waited. One machine cannot answer these, because it has no network, one disk, and no slow machines among many.

| Run | Question |
|---|---|
| 400 brokers on 64 machines, release 0.7.0 | What does a write wait for, and which machines are last in each phase? Does the slow-broker rule help or hurt? At which rate does the cluster break, and what breaks? |
| The same, after the changes that this suggests | The same table again. Does a rolling upgrade of all 400 finish without a failed send? |
| 1,000 brokers, if that run passes | Do a broker's cost and a failover's time stay flat? |
| The same, with only the rack's loss | Does dropping repeated ISR requests end the controller's overload? Fewer brokers or records never caused it |

## Method

`bench -w full`: 400 brokers on 64 machines in three racks, 200,000 partitions x 3, 8,000 groups, 2 million records/s, 5 controllers and 32 generators. Every machine has 4 virtual cores, whose speed differs up to twofold between machines, and its network tunnel uses them too.
Each run has 60 s of warm-up, a step of 120 s, three broker crashes, a graceful restart, a frozen broker, a controller crash, and a rack that is down for 40 s. Each table is **one run**, and times are in milliseconds unless stated.

A script on each machine read `/proc/stat`, the pressure files, each thread's `schedstat`, the disk and network counters, and the brokers' `quorumlog_broker_write_stage_seconds`. Phases come from the [failover events](../docs/development/failover-events.md),
on clocks that agree within tens of milliseconds. A generator's figure is that of its stock Java clients, which use one cell of about 12 brokers on 12 machines.

**The limits** count a round trip of 2 ms, a sync of 0.8 ms (the measured median) and the client's linger of 5 ms.

| Limit | How it is counted |
|---|---|
| A write, 10 | Linger, a round trip to the leader, one to the followers, and a sync |
| CPU, 25 cores | [12.5 µs per record](messages-per-record.md) for 3 appends and 2 reads with batched messages, without the tunnel |
| A crash until writable, 10 | Three round trips, two syncs and the close of the sockets |
| A rack until writable, 100 | The same, and planning and applying 200,000 changes at 0.2 µs each on the controller and on a broker. This is an estimate |
| A rack's return to full ISRs, 5 s | 2 s to start, and 40 s of 2 million records of 270 bytes into 21 machines at about 350 MB/s each. That rate is an estimate |

## The first table: release 0.7.0

75fd2275, which only adds the metric. No record was lost among 798 million, but 68,887 were shed, and 17 live brokers were fenced.

| Phase | Over | Half | 90% | Last | Limit | Why the last ones were last |
|---|---|---|---|---|---|---|
| Topics writable, s | Generators | 2.2 | 3.6 | 4.5 | | |
| A write, typical: **85** in all | Generators | 82 | 160 | 215 | 10 | Slower machines: the same work needs 48% user time on the slowest tenth, and 34% on the others |
| A write, slowest 1%: **893** in all | Generators | 692 | 1,221 | 4,096 | 10 | Machines that lose up to 48% of their time to the hypervisor, and the slow-broker rule's 54,000 ISR shrinks |
| A crash: from the decision until applied | Brokers | 15 to 40 | 30 to 68 | 131 to 366 | 5 | Waiting for a core. The crashed broker's peers took 53 (93) after the commit |
| A crash: writable | Three faults | 258 | | 265 | 10 | The same |
| A crash: the longest write anywhere | Generators | 275 to 378 | 560 to 727 | 874 to 995 | 100, the client's backoff | The tail without a fault: only one or two generators use the crashed broker |
| A crashed broker is unfenced, s | Three faults | 7.7 | | 10.9 | 1 | A cold JVM beside five busy ones |
| A rack: writable | Generators | 1,417 | 2,851 | 4,552 | 100 | A second metadata entry, [below](#a-racks-second-entry) |
| A rack: stall | Generators | 2,122 | 6,551 | 9,504 | 200 | Not traced in this run |
| Its return: stall | Generators | 2,456 | 3,966 | 7,566 | | Catch-up and failback on machines without idle time |
| Its return: full ISRs, s | Generators | 48 | 57 | 65 | 5 | The same |

**What the machines did** during the step, as shares of their four cores:

| Machines, by their brokers' Produce time | Computing | In the kernel: sending and disk requests | Idle, with disk I/O pending | Idle | Taken by the hypervisor | Some thread waits for a core |
|---|---|---|---|---|---|---|
| The first 90% | 34% | 31% | 3% | 22% | 10% | 53% of the time |
| The last 10% | 48% | 32% | 1% | 6% | 13% | 79% |

| Of 256 cores | Running | Runnable, but waiting for a core |
|---|---|---|
| Brokers' event loops | 64 | 116 |
| Checkpoints and the cleaner | 23 | 44 |
| JIT compilers, in the third minute of load | 12 | 35 |
| WAL syncs | 10 | 47 |
| Other threads of the brokers | 10 | 52 |
| The tunnel and the machines' agent, which carry each packet | 45 | |
| Kernel workers | 13 | |

Each machine sent 33 MB/s in 9,300 packets. Its disk was 42% busy, with 62 MB/s of writes and 15 MB/s of reads for about 25 MB/s of appends.

| What a write waits for | Mean | Typical | Slowest 1% |
|---|---|---|---|
| All of it, at the client | | 85 | 893 |
| In the leader, from reading the request. It waits for all its partitions' followers | 54 | 42 | 250 |
| The tick, for its first batch | 14 | 11 | 67 |
| One follower's round trip | 22 | 16 | 187 |
| Of that, in the follower until it has synced | 10 | 4.4 | 114 |
| Of that, the sync | 1.5 | 0.8 | 15 |

**So the machines were busy, and writes waited for cores,** at each of about eight thread switches, not for disks or the network. A loop waits for a core almost twice as long as it runs, and a sync worker five times.

## More load

6c4522a3, on the same machines, with warm brokers and new topics. Each step took 57 s. No record was wrong, and no broker was fenced.

| Records/s | Stock p50; p99 | Shed | Loops' cores | All brokers' cores | Idle | Produce; Fetch; replication frames per second | Highest steal |
|---|---|---|---|---|---|---|---|
| 1 million | 50; 2,114 | 33,565 | 69 | 105 | 20% | 169,000; 322,000; 113,000 | 69% |
| 2 million | 54; 2,196 | 217,393 | 69 | 108 | 24% | 168,000; 265,000; 62,000 | 34% |
| 3 million | 61; 356 | 24,680 | 74 | 121 | 21% | 153,000; 250,000; 59,000 | 18% |
| 4 million | 80; 725 | 721,344 | 71 | 131 | 18% | 115,000; 204,000; 51,000 | 28% |

- **The cost is per message, not per record.** Clients send as often as they are answered, so the loops use the same cores at every rate: about 110 µs per message, and as much again below them. The cluster carried 99.5% of twice the brief's rate.
- **At 1 million the tick was 5 ms on saturated machines,** because its limit follows the append rate.
- **The tail of the first two steps was one machine,** which lost 70% of its time for 110 s. Three generators saw 3 to 7 s, and that ended with the steal. The slow-broker rule did not act.
- **Wrong guess: that the balancer's moves make the tail.** They also ended then, but the affected generators were those of that machine.

## A rack's second entry

The second run, of 6c4522a3, had [the slow-broker rule's budget](starved-machines.md): 1 false fencing instead of 17, and checkpoints took 15 cores instead of 23. Its p99 was worse, 1,991, with one machine at 58% steal. Its logs were complete, and showed where a rack's loss waits:

| From the kill | Half | 90% | Last |
|---|---|---|---|
| A survivor has lost its first link | 111 | 153 | 292 |
| It has applied the first of three fencing entries | 431 | 494 | 778 |
| Its new leaderships are writable | 1,310 | 3,453 | 3,943 |
| Its ELR members are released, on 140 of 267 brokers | 3,185 | 3,534 | 4,026 |

65,000 partitions had missed the [single entry](first-failover.md), because an echo was late. The controller waited 25 ms for echoes, however many brokers had failed, and a nonce could expire during that wait.
Their releases then shared the controller's loop with 220,000 confirmations and 104,000 shrinks, on a machine with 25% steal, in 13 entries.

| Option | Outcome |
|---|---|
| Wait one more tick for each 8 failed brokers, up to 200 ms, and let no nonce expire meanwhile | Taken. A single machine's failure waits as before |
| The controller releases ELRs itself when late echoes arrive | Not built. It would supersede the leaders' proposals in flight, which they would then repeat |
| Proposals for groups of partitions | Not built. It would also cut the confirmations, for which no write waits |

## The second table

f900aad8 has that change, [a cheaper record](small-record-cost.md) and [the rules for starved machines](starved-machines.md). It passed, with 866 million records and no false fencing.
**It ran on other, quieter machines,** which lost 3% of their time instead of 10%, so the gain is not all the code's, and no change has a figure of its own at this size.

| Phase | Over | Half | 90% | Last | Limit | Why the last ones were last |
|---|---|---|---|---|---|---|
| The cluster serves, s after the last machine's start | Machines | 6.6 | 6.8 | 7.4 | | |
| Topics writable, s | Generators | 1.8 | 3.6 | 3.8 | | |
| A write, typical: **38** in all | Generators | 39 | 43 | 46 | 10 | No tail |
| A write, slowest 1%: **141** in all | Generators | 117 | 229 | 309 | 10 | Not traced. The slowest tenth of the machines had more steal, and the balancer moved 6,255 leaderships |
| A crash: from the decision until applied | Brokers | | | 62 (122) after the commit | 5 | Waiting for a core. Its peers took 31 (122) |
| A crash: writable | Five faults | 164 | | 296 | 10 | |
| A crash: its own clients' stall | Five faults | 285 | | 583 | 100 | |
| A crash: the longest write anywhere, the return included | Generators | 111 to 144 | 187 to 336 | 291 to 652 | 100 | Its own clients in two faults, and the ordinary tail in three |
| A crashed broker is unfenced, s | Five faults | 4.7 | | 5.5 | 1 | A cold JVM: 1 s to start, 1 s of WAL replay, and 2 to 3 s until it has registered and caught up |
| A rack: writable | Generators | 977 | 1,405 | 1,553 | 100 | 14 brokers still waited for a second entry, against 140 |
| A rack: stall | Generators | 952 | 2,119 | 3,047 | 200 | 9,017 partitions also lacked a replica on a machine that was classified as slow |
| Its return: stall | Generators | 1,134 | 1,643 | 1,838 | | 133 JVMs start, copy and compile on 21 machines |
| Its return: full ISRs, s | Generators | 39 | 45 | 47 | 5 | They serve after 8 to 13 s, and then copy while some thread waits for a core 93% of the time |

| Machines, by their brokers' Produce time | Computing | In the kernel: sending and disk requests | Idle, with disk I/O pending | Idle | Taken by the hypervisor | Some thread waits for a core |
|---|---|---|---|---|---|---|
| The first 90% | 29% | 32% | 2% | 36% | 2% | 40% of the time |
| The last 10% | 34% | 31% | 2% | 24% | 9% | 51% |

Brokers used 91 cores against 119: 59 for their loops, 11 for checkpoints, 9 for compilers and 7 for syncs. Fetch requests fell from 235,000 to 136,000 a second, and Produce requests **rose** from 142,000 to 241,000, because clients are answered sooner.

| What a write waits for | Mean | Typical | Slowest 1% |
|---|---|---|---|
| All of it, at the client | | 38 | 141 |
| In the leader, from reading the request | 28 | 26 | 96 |
| The tick, for its first batch | 21 | 26 | 50 |
| One follower's round trip | 10 | 8 | 49 |
| Of that, in the follower until it has synced | 4.4 | 3.1 | 38 |
| Of that, the sync | 0.9 | 0.7 | 7 |

The brokers' percentiles are interpolated in coarse buckets, and cover 30 s of the warm-up and 90 s of the step.

## The upgrade

From 0.7.0 to f900aad8, on the same machines and under the same load. Each machine ran `upgrade --parallelism 2` for its own nodes, rack by rack, since no machine may run a command on another here.

| Part | Seconds |
|---|---|
| Five controllers | 65 |
| The three racks | 130, 168 and 206 |
| In all | 572 |

The level was then raised under load. No send failed, no group rebalanced, and all 1.65 billion records were correct. Stock p50 was 52 and p99 664. Each generator's longest write was 2,327 at the median, 5,177 at 90% and 19,399 at worst. That one ended before any broker was restarted: its generator had reached 33,849 in the cold first minute of 0.7.0, which also fenced two live brokers. The worst afterwards was 7,832. Neither is diagnosed.
So the upgrade is in time, and far from the 120 of one graceful restart.

An earlier attempt on these machines **had no load**, because the generators had missed their start time and exited, which went unnoticed until its end. It shows only that 405 nodes upgrade, roll back and upgrade again, in 209, 228 and 259 s.
A rollback under load has run only in `PreviousReleaseTest`.

## 1,000 brokers

`bench -w large` at 7bef934a: 160 broker machines, 5 controllers and 80 generators, a million partitions, 20,000 groups and 5 million records/s. **The run failed, and cost and failover do not stay flat.**
These machines were the noisiest: the brokers' lost 13% of their time and were 17% idle, and a tenth of the generators lost over 38%. Most generators were late for a fault, which the benchmark counts as invalid, so the faults' figures are rough.

Of 2.1 billion acknowledged records, none was reported lost or duplicated, but **the check is incomplete**: five generators had 61,077 violations, of which only the first ten each are kept. Those were all failed sends.
Two more generators found no violation, and wrote no result because they could not delete their topics. 2.4 million records were shed, six live brokers were fenced, and no group rebalanced.

| Phase | Over | Half | 90% | Last | Limit | Why the last ones were last |
|---|---|---|---|---|---|---|
| The cluster serves, s | Machines | 42 | 42 | 43 | | Not traced. It took 7 s with 400 |
| Topics writable, s | Generators | 20 | 23 | 28 | | |
| A write, typical | Generators | 164 | 258 | 553 | 10 | Machines without idle time |
| A write, slowest 1% | Generators | 1,090 | 2,425 | 3,473 | 10 | The slowest tenth of the machines lost 28% of their time, and were 6% idle |
| A crash: writable | Five faults | 2,030 | | 7,442 | 10 | The fencing was decided after 148 to 560 |
| A crash: the longest write anywhere | Generators | 1,096 to 2,555 | 2,386 to 9,113 | 16,318 to 41,572 | 100 | Not traced. The longest lasted through several faults |
| A rack: its first fencing entry is applied | Brokers | 1,966 | 2,178 | 2,733 | 100 | The decision took 1.8 s, and planning 0.7 s |
| A rack: a broker's first leaderships are writable | Brokers | 2,622 | 3,186 | 4,745 | 100 | |
| A rack: all partitions are writable, s | Generators | 115 | 151 | 152 | 0.1 | [The controller was overloaded](bugs/rack-loss-overloads-controller.md). Its ISRs were not full when the run ended |

A broker used 0.29 cores against 0.23. It has twice the partitions, and got 890 Produce requests a second against 600.

### The rack again, without queued copies

4f62b50b [drops repeated ISR requests](bugs/rack-loss-overloads-controller.md). It ran on other machines with the same 13% of steal, and only the rack failed, after 80 s of load. **One run each,** and 25 of the 80 generators wrote no result, because they timed out in deleting their topics, which follows a check without violations.
The other 55 had no failed send and no wrong record among 674 million, and shed 256,000. Nearly all were late for the fault again. No live broker was fenced.

| Half; 90%; last | Before | After |
|---|---|---|
| A survivor has applied the first fencing entry | 1,966; 2,178; 2,733 | **3,723; 3,798; 4,193** |
| All of a generator's partitions are writable, s | 115; 151; 152 | 6; 17; 23 |
| Its stall, the return included, s | 4.3; 7.3; 115 | **7.0; 8.8**; 14 |
| Restarted brokers register, s after the restart | From 60 on | 4 to 31 |
| They serve | 6 of 333 within 75 s | All after 59 to 61 s |
| Full ISRs | Not within 75 s | Not within 75 s |

So the controller now makes progress, and is still the bottleneck. Why the decision took 3.6 s, and the unfencing half a minute, is not traced.

## What stands in the way

The aim of twice the limit is missed everywhere: by 3.8 times the limit for a typical write, 14 for the slowest 1%, and 16 for a crash.

| Obstacle | The measurement that shows it | What could remove it |
|---|---|---|
| The number of client requests, which the clients choose | The loops use about 70 cores from 1 to 4 million records/s. The tunnel and the kernel add 70 more | Delaying responses saves requests and adds that delay, which the tick already does: it is 26 of a typical write's 38. A producer cannot be told to batch more |
| Machines that pause | A write waits for all three replicas. The p99 was 141 at 3% steal, and 893 to 2,196 at 10 to 13% | Only leaving the ISR hides a machine, and that made a rack's loss three times as long for its partitions. The promise rules out acknowledging on two of three |
| Cold JVMs | Compilers used 9 to 12 cores in the third minute, and a restarted broker needs 5 s to serve | Stored compiled code, which JDK 25 lacks |
| ISR proposals are per partition | A rack's loss caused 324,000 of them with 400 brokers, and overloaded the controller with 1,000 | Proposals for groups of partitions, and backpressure instead of repeats. **This is the next step** |
