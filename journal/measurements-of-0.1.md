# Measurements of release 0.1.0

This was the performance page of release 0.1.0 (0d59a36), and mixes several builds up to that one. [docs/performance.md](../docs/performance.md) has the current figures.

**Many targets are missed**, and each table says which. Every section names its command and hardware; `baseline` is the tag of the first working
version (3843f13). The `standard` workload has 5 controllers and 12 brokers in 3 racks. Its idempotent producers (`acks=all`, `linger.ms=5`) send
records of 200 bytes with a Zipf skew.

[Failover](#failover), [data path](#data-path), [400 brokers on one machine](#400-brokers-on-one-machine), [backlog reads](#backlog-reads-and-rebuilds),
[traffic shapes](#traffic-shapes), [other calls](#other-client-calls), [TLS](#tls), [client timeouts](#clients-of-a-silent-broker),
[operations](#operations), [monitoring](#monitoring), [full size](#full-size).

## Failover

The `standard` workload: 12 brokers, 6,000 partitions x 3, and 60,000 records/s from 8 stock Java producers to 240 stock groups. The cluster
and the clients shared one AMD EPYC virtual machine with 32 vCPUs. Each cell is a median in milliseconds, with the worst in parentheses.
[benchmark.md](../docs/development/benchmark.md#faults) defines the measures. No send failed, no group rebalanced, and no record was lost.

    export QUORUMLOG_BENCH_JAVA_OPTS='-XX:+UseG1GC -Xms3g -Xmn1g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages'
    bin/quorumlog bench -w standard --duration 10 --faults FAULT --repeat COUNT

Commit 6f11f45 had 10 faults of each kind. The machine was 50% busy, 13 cores of that were the clients', and other jobs shared its disk.

| `FAULT` | Measure | Result | Target | |
|---|---|---|---|---|
| `kill-broker` | Writable | 104 (122) | 100 | missed |
| | Default producer's stall | 220 (1,198) | 250 | median met |
| | Consumer stall | 514 (1,128) | write stall + 500 | met in 9 of 10 |
| | Producer's stall during the return | 189 (1,820) | | |
| `restart-broker` | Stall, failback included | 344 (1,654) | 150 | missed |
| | The stop alone; the return alone | 193 (1,654); 297 (542) | | |

| After a kill | Sockets closed | Verdict | Committed | New leaders | Commits resume | Writable | Producers rerouted | Stall ends |
|---|---|---|---|---|---|---|---|---|
| Median | 33 | 35 | 44 | 60 | 83 | 104 | 158 | 220 |

**The first broker kill or stop that a client JVM sees stalls it for about a second**, here 1,198 and 871 ms, although a direct client could write after 115 ms.
The JVM deoptimizes the clients' loops over all partitions; see [journal/broker-failover.md](broker-failover.md). No later kill
stalled for more than 289 ms. In the two stalls above 1.6 s, all clients stopped at once while the nodes logged no delay. The likely cause is the load generator's growing heap, which paused it
for 1.3 s in a later run with a GC log. [Fix the heap's size](../docs/development/benchmark.md) to avoid that.

The launcher gives each node its own session, and so its own scheduler group. That matters only where clients share the machine. The benchmark starts
Kafka's nodes in the same way.

The other faults, 20 of each, were measured before that change and the [others of its kind](broker-failover.md#waiting-for-a-core), on a machine that was 75% busy.

| `FAULT` | Measure | Result | Target | |
|---|---|---|---|---|
| `pause-broker` | Writable | 417 (461) | 500 | met |
| | Stall with `request.timeout.ms=500` | 628 (889) | 1,000 | met |
| `kill-controller` | Metadata change | 81 (122) | 100 | median met |
| `pause-controller` | Metadata change | 360 (410) | 500 | met |
| Either of those two | Changed leader epochs and ISRs | 0 (0) | 0 | met |
| | Produce p99, normally 50 | 91 (116) and 95 (136) | twice normal | median met |
| `kill-both` | Writable | 219 (311) | 1,000 | met |
| `kill-rack` | Writable | 228 (331) | 2,000 | met |
| `broker-outage`, 17 faults | Back in every ISR after 10 s | 1,889 (2,061) | 3,000 | met |
| | Writable; stall | 129 (172); 234 (1,112) | 100; 250 | missed; median met |

### Beside Apache Kafka

Kafka 4.4.0 as shipped does not sustain `standard` on that machine: its median produce latency was 9.9 s. After one kill it was writable in
9.7 s, and producers stalled for 24 s. So this comparison uses 3 brokers, 1,500 partitions x 3 and 1,500 records/s on 8 vCPUs, which Kafka
keeps about 90% busy. Quorumlog (commit 7ceeb16) and Kafka as shipped ran on the same machine, and tuned Kafka on a second one.

    bin/quorumlog bench -w quarter --rate 1500 --with groupsPerTopic=1 --cluster KIND --faults FAULT --repeat 20

| `FAULT` | Measure | `quorumlog` | `kafka` | `kafka-tuned` |
|---|---|---|---|---|
| `kill-broker` | Writable | 163 (268) | 11,299 (12,633) | 3,216 (4,526) |
| | Producer stall | 204 (376) | 11,624 (12,963) | 3,883 (5,360) |
| | Consumer stall | 386 (747) | 11,626 (12,962) | 3,879 (5,354) |
| | Back in every ISR | 1,608 (2,895) | 12,428 (14,694) | 15,379 (20,251) |
| `pause-broker` | Writable | 419 (477) | 10,671 (12,689) | 2,734 (3,841) |
| | Stall with `request.timeout.ms=500` | 528 (574) | 10,668 (12,603) | 2,912 (3,805) |
| `kill-controller` | Metadata change | 141 (287) | 2,381 (4,055) | 1,066 (1,494) |
| `pause-controller` | Metadata change | 355 (440) | 30,428 (30,540) | 970 (1,434) |
| `kill-both` | Writable | 265 (495) | 13,797 (15,597) | 3,911 (5,229) |
| `restart-broker` | Stall, failback included | 108 (165) | 5,546 (7,569) | 4,397 (6,194) |

![Quorumlog's throughput and highest latency during 40 of these faults](images/failover-timeline.svg)

### Saturated CPUs

5 controllers, 6 brokers and their clients shared 8 AMD EPYC vCPUs with 24 busy shell loops. Each cell is the median time in milliseconds from a fault
of the active controller until a broker acknowledged a new topic, with the worst in parentheses. The harness is that of the
[independent check](independent-check.md), which is not in the repository.

| The nodes run | Trials per fault | Kill | Pause | Over 1 s |
|---|---|---|---|---|
| In sessions of their own, as under `cluster start` | 12 | 148 (192) | 417 (479) | none |
| At `nice -n -10`, as under the systemd unit | 10 | 249 (384) | 445 (585) | none |
| In the session of the busy loops, at their priority | 30 | 569 (805) | 619 (2,166) | 4 of 60 |

In the last row the successor was always active within 522 ms, and brokers took the rest. A session helps only where the kernel groups
processes by it (`kernel.sched_autogroup_enabled`).

### Noise

Thirty minutes of [pauses, busy CPUs, slow syncs and packet loss](../docs/development/benchmark.md#noise) caused no election and no fencing. That was one run of
commit 7ceeb16 on 8 vCPUs, with the `standard` layout at a quarter of its rate.

    bin/bench-noisy -w standard --rate 15000 --duration 1800 \
        --with leanShare=0.9,producers=2,leanGroupsPerFetcher=12,topicConfig.retention.ms=300000

## Data path

Each cell is the median of three alternating runs of commit 722d9ea, with the worst in parentheses. CPU counts brokers and controllers. Quorumlog syncs
every write, and of the three Apache Kafka 4.4.0 settings only the last does. Ratios use Kafka's best setting. A latency of seconds means that Kafka had fallen behind the
offered load. No run lost, duplicated or reordered a record.

| Measure | Current | `baseline` | Kafka | Kafka tuned | Kafka sync | Target | Result |
|---|---|---|---|---|---|---|---|
| **`standard`, 32 cores** | | | | | one run | | |
| Records per CPU-second | 13,290 (13,170) | 9,830 (9,700) | 2,600 (2,540) | 2,720 (2,500) | 290 | 8x Kafka | missed: 4.9x |
| Produce p99, ms | 59 (61) | 100 (861) | 11,305 (24,101) | 11,198 (17,678) | 22,921 | 20 | missed |
| End-to-end p50, ms | 33 (34) | 27 (282) | 272 (12,919) | 1,210 (4,821) | 8,221 | | |
| End-to-end p99, ms | 78 (80) | 91 (784) | 11,051 (24,150) | 11,207 (17,449) | 23,331 | | |
| **`quarter`, 32 cores** | | | | | | | |
| Records per CPU-second | 14,550 (14,160) | 9,760 (8,580) | 1,720 (1,720) | 1,000 (950) | 1,550 (1,490) | 8x Kafka | met: 8.4x |
| Produce p99, ms | 16.7 (16.9) | 14.4 (16.9) | 145 (169) | 49 (60) | 17,449 (17,482) | 20, and half of Kafka | met |
| End-to-end p50, ms | 14.7 (14.8) | 8.4 (9.0) | 79 (97) | 25 (35) | 8,385 (8,913) | | |
| End-to-end p99, ms | 26 (26) | 15 (18) | 140 (164) | 47 (59) | 17,580 (17,629) | | |
| Highest records/s with p99 under 100 ms | 240,000 (240,000) | not run | 5,000\* | 30,000\* | not run | 4x Kafka | met: 8x |
| The same on 8 cores | 60,000 (60,000) | 60,000 (30,000) | under 1,000\* | under 1,000\* | under 500\* | 4x Kafka | met |
| **`dense`, 8 cores** | | | | | | | |
| Records per CPU-second | 58,300 (51,400) | 49,900 (45,300) | 23,300 (23,100) | 18,700 (18,600) | 19,700 (18,000) | 2x Kafka | met: 2.5x |
| Produce p99, ms | 29 (31) | 25 (28) | 560 (1,071) | 4,461 (4,932) | 14,983 (18,645) | half of Kafka sync | met |
| End-to-end p50, ms | 15 (15) | 13 (13) | 105 (126) | 131 (203) | 10,166 (13,459) | | |
| End-to-end p99, ms | 31 (32) | 26 (29) | 560 (1,071) | 4,456 (4,927) | 14,991 (18,792) | | |

\* From earlier runs on the same kind of machine. Highest rates come from coarse steps of 4 or 5 s, and on 8 cores a lower step sometimes exceeded 100 ms.

An external load generator with stock Java clients ran on the cluster's AMD EPYC virtual machine, and measured 15 or 20 s after the warm-up. The built-in benchmark has the same
workloads, as in `bin/quorumlog bench -w quarter --cluster kafka-tuned`. On `standard` the clients used 14 cores and the producers' network threads were
84 to 94% busy, so much of the latency is theirs. The host took a third of the CPU time in the worst run of `baseline` there, and at most 5% in the other runs.
On 32 cores, Kafka with sync was warmed up at 2,000 records/s and measured for 8 or 10 s, in which it acknowledged 5,800 (`standard`) and 4,500 records/s (`quarter`).

Two defaults [trade latency for CPU](cost-per-wake-up.md) on a busy broker:

| Default | To undo it | Effect of undoing it |
|---|---|---|
| Many consumers are answered every 16 or 32 ms | `fetch.coalescing.max.ms=0` | On `quarter`: end-to-end p50 7 ms lower, 16% more CPU |
| With more than four peers, replication ticks every 16 ms | `replica.tick.max.ms=4` | On 12 brokers: produce p50 2 ms lower, 21% more CPU for event loops and syncs |

**One broker's peak**, in MB/s of 1 kB records, is the highest rate in any 3 s step of a rising load on 100 unreplicated partitions. The
broker was pinned to one or four cores of an 8-core machine, and the lean driver to the other four. The target is a ratio of 3.

| Load | System | 1 core | 4 cores | Ratio | Result |
|---|---|---|---|---|---|
| 2 groups | Current | 263 (212) | 533 (513) | 2.1 (2.0) | missed |
| | `baseline`\* | 195 (194) | 314 (291) | 1.5 (1.4) | |
| | Kafka\* | 126 (115) | 467, one run | | |
| 10 groups | Current | 96 (83) | 272 (271) | 2.8 (2.8) | missed |
| | `baseline`\* | 94 (85) | 106 (102) | 1.2 (1.1) | |
| | Kafka\* | 51 (11) | 263 (247) | 5.2 (4.9) | |

One thread appends all batches, so the rate of small batches gains less from further cores. One further one-core run of the current code with 10 groups gave no result,
and Kafka's other four-core runs with 2 groups did not finish.

## 400 brokers on one machine

5 controllers and 400 broker processes with 200,000 partitions x 3 ran on one virtual machine with 32 AMD EPYC vCPUs, 125 GB and one disk. Builds and tests
shared it, on up to 12 cores. At this density brokers run with [other JVM options](../docs/command-line.md). Each has 0.08 core, so **failover
times here mostly measure the wait for a core**. Cells are medians, with the worst in parentheses. Kafka's figures come from a separate
measurement with 12 brokers and a light load.

    bin/quorumlog bench control-plane -w fleet --with warmupSeconds=10,durationSeconds=5 --out fleet \
        --phases idle,kill-broker,restart-all,idle

| Without load | One run, 5 kills | Target | Kafka |
|---|---|---|---|
| Cold start | 48 s | 60 s | |
| A broker's RSS | 155 (173) MB | 200 MB | 1-2 GiB |
| A broker's cores | 0.017 (0.057) | 0.02 | |
| Topic creation, until all partitions are writable | 18 s | 10 s | 14-28 s for 6,000 |
| A broker loss, from its commit until the last broker has applied it | 217 (533) ms | 50 ms | |
| A broker kill, until writable | 331 (3,305) ms | 100 ms | |
| The active controller's cores | 0.28 | 0.5 | |
| A restarted broker has current metadata | 1.2 (1.4) s | 2 s | |
| Recovery after all brokers are killed and restarted | 105 s, no election or false fencing | no election or false fencing | |
| A broker's RSS after that | 231 (272) MB | 200 MB | |

The phases `kill-controller`, `request-overload` and `topic-overload` were last run at this size, twice, before commit 9a75a21:

| Without load | Run 1 | Run 2 | Target |
|---|---|---|---|
| Elections and fencings at 160,000 further requests/s, from simulated senders | none | none | none |
| The same while 16 clients create and delete 4,900 to 6,100 partitions/s | 1 election | none | none |
| A restarted controller has current metadata | 1.7 (1.8) s | 2.5 (3.0) s | 2 s |

    bin/quorumlog bench -w fleet --warmup 45 --duration 15 --repeat 1 --faults \
        kill-broker,kill-controller,pause-broker,pause-controller,restart-broker,kill-both,broker-outage,kill-rack

The load was 2,000 records/s to 8,000 groups. The stock producers send 1% of it and often miss the failed broker, so stalls are the lean driver's.
Without a fault its p99 was 61 ms. No send failed, no group rebalanced, and no controller fault changed a leader epoch or an ISR. **The rack's loss and
return caused two elections**, when syncs on the shared disk took over a second. Only the returns to every ISR and the consumer stall meet their targets.

| Under load, one fault each | Milliseconds | Target | Kafka, default / tuned |
|---|---|---|---|
| Broker kill: writable | 574 | 100 | |
| Broker kill: producer stall | 541 | 250 | 9.8-10.9 s / 1.7-2.1 s |
| Broker kill: consumer stall | 868 | producer's + 500 | |
| In every ISR, from the restart after a kill, and after a 10 s outage | 2,291, 2,558 | 3,000 | 11-15 s / 11-13 s |
| Broker pause: writable | 1,853 | 500 | 9.3-9.6 s / 1.2-2.2 s |
| Graceful restart: producer stall | 922 | 150 | 1.8 s |
| Controller kill: next metadata change | 283 | 100 | 2.6-3.9 s / 0.8-1.6 s |
| Controller pause: next metadata change | 1,330 | 500 | 35 s / 0.65-1.15 s |
| Controller kill, and pause: produce p99 | 1,393, 2,753 | twice normal | |
| Broker and controller kill: writable | 2,225 | 1,000 | |
| Loss of a rack of 133 brokers: writable | 24,289 | 2,000 | |

### On one 8-core machine

| Cluster and command | Measure | Measured | Target |
|---|---|---|---|
| 100 brokers, 50,000 partitions, 500 records/s: `bench-noisy -w fleet --with brokers=100,topics=1000,recordsPerSecond=500 --duration 1800` | 30 minutes of noise | no election, 1 fencing; 3 more during topic creation | none |
| The same workload: `bench --faults kill-rack --repeat 1` | Writable after the loss of 33 brokers | 9.8 s | 2 s |
| The same cluster: `bench control-plane --phases restart-all,snapshot-all` | Recovery after all restart, and after all also fetch a snapshot | 68 s and 59 s in separate runs, no election or false fencing | no election or false fencing |
| 12 real and 388 **simulated** brokers: `bench control-plane --simulated-brokers 388 --repeat 10 --phases history,kill-broker,kill-controller` | A broker's restart, without `history` and after 10 million records | 1.4 (1.7) s, 1.3 (1.6) s | 2 s |
| | A controller's | 1.6 (1.8) s, 1.8 (2.1) s | 2 s |
| 12 real and 988 **simulated** brokers, 2 million partitions, no load: `bench control-plane --with topics=480 --simulated-brokers 988 --repeat 5` | Broker kill: writable | 622 (783) ms | 200 ms |
| | Controller kill: next metadata change | 420 (533) ms | 200 ms |
| | Restart of a broker, and of a controller | 3.6 (4.8) s, 7.3 (8.0) s | 4 s |

[journal/fleet-on-one-machine.md](fleet-on-one-machine.md) and [journal/metadata-spread.md](metadata-spread.md) explain these figures.
The rows for noise and for `history` predate commit 9a75a21.

## Backlog reads and rebuilds

    bin/quorumlog bench -w quarter --backlog-mib 1024 --with controllers=3 --warmup 20 --duration 10
    bin/quorumlog bench -w dense --rate 20000 --backlog-mib 2048 --warmup 20 --duration 10

In this section and the next three, the load generator ran with `-XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch`, and the build was commit c6f0470.
Unless stated otherwise, one 8-vCPU AMD EPYC virtual machine on a shared host ran the generator and all nodes, on one disk. Its page cache was cold, but its host's
may not have been. It is slow to provide new memory, which costs Kafka more. The systems ran alternately. Cells are medians of three runs,
with the worst in parentheses; Kafka's are its two runs.

| 24 partitions, 20 MB/s | Current | `baseline` | Kafka | Kafka tuned | Kafka with sync | Target | Result |
|---|---|---|---|---|---|---|---|
| Backlog read, MB/s | 522 (453) | 494 (470) | 401; 387 | 284; 188 | 571; 493 | Kafka's | met without sync; 2% below Kafka with sync |
| Produce p99, normal, ms | 21 (23) | 17 (59) | 297; 73 | 134; 457 | 1,942; 1,163 | | |
| Produce p99 during the read | 33 (34) | 44 (48) | 35; 44 | 57; 332 | 1,524; 1,729 | 2x normal | met: 1.6x (1.6x) |
| Produce p99 during a rebuild | 23 (29) | 116 (166) | 4,719; 3,588 | 3,899; 6,095 | 9,962; 5,276 | 2x normal | met: 1.3x (1.4x) |
| Rebuild, MB/s | 265 (206) | 239 (189) | 284; 226 | 293; 259 | 201; 202 | | |

| 1,500 partitions, 15,000 records/s | Current | `baseline` | Kafka | Target | Result |
|---|---|---|---|---|---|
| Backlog read, MB/s | 242 (229) | 97 (93) | 182 | Kafka's | met |
| Produce p99, normal, ms | 19 (21) | 32 (34) | 21,234 | | |
| Produce p99 during the read | 50 (73) | 172 (213) | 33,161 | 2x normal | missed: 2.9x (3.4x) |
| Produce p99 during a rebuild | 58 (63) | 251 (397) | 101,188 | 2x normal | missed: 3.3x (3.4x) |
| Rebuild, MB/s | 90 (89) | 97 (96) | 37 | | |

The second workload's clients use half of the machine, and it overloads Kafka. That column is one earlier run on another machine of this kind.
Tuned Kafka did not finish in 260 s, and Kafka with sync was not run.

**Retained data.** One broker held 1,500 partitions of 2 kB records. Each row is one run at commit 479feeb. The in-memory index grows until a partition
has `log.index.max.extents` entries.

| Retained | Segments | Restart with a cold cache, s | RSS afterwards, MiB | Backlog read, MB/s |
|---|---|---|---|---|
| 1,500 MiB | 16 | 0.73 | 148 | 269 |
| 15,000 MiB | 139 | 1.07 | 191 | 206 |

**Slow peers**, for 20 s under `dense` at 50 MB/s. Each row is one run on 20 cores of a shared 32-vCPU machine, and no send failed.

| Condition | Highest broker RSS before and during, MiB | Produce p99; maximum, ms |
|---|---|---|
| 100 consumers per broker send 50 backlog requests each, and read no response | 259, 470 | 60; 103 |
| One broker runs for only 10 ms in every 200, and is fenced for it | 251, 298 | 983; 1,589 |

Such a broker is not fenced if one of its partitions needs it for its minimum ISR, or while three or more brokers are late.

## Traffic shapes

    bin/quorumlog bench -w PRESET --duration 12 --lean-threads 4

[benchmark.md](../docs/development/benchmark.md#workloads) describes the presets. Each cell is one run. Kafka, which does not sync, ran earlier on another machine of this kind.
Cores count brokers and controllers.

| Preset | Produce p99, ms | Kafka | End-to-end p99, ms | Cores | Kafka |
|---|---|---|---|---|---|
| `hot-partition` | 8.6 | 6,029 | 9.0 | 1.5 | 2.5 |
| `small-records` | 18 | 8,585 | 20 | 1.2 | 3.6 |
| `large-records` | 17 | 86 | 18 | 0.7 | 2.2 |
| `compressed`, gzip | 20 | 45 | 21 | 1.4 | 4.2 |
| `compressed`, snappy | 16 | 444 | 17 | 1.2 | 4.4 |
| `compressed`, lz4 | 16 | 97 | 17 | 1.2 | 4.8 |
| `compressed`, zstd | 17 | 55 | 18 | 1.3 | 4.4 |
| `few-connections` | 21 | 447 | 25 | 1.1 | 5.2 |
| `many-connections` | 50 | 668 | 53 | 2.0 | 5.8 |
| `fan-out` | 20 | 391 | 47 | 1.3 | 5.0 |
| `many-groups`, lean producers | 17 | 315 | 26 | 1.7 | 6.2 |
| `idle` | 6.7 | 5.7 | 7.2 | 0.5 | 1.0 |

`many-connections` varies with the garbage collections at a checkpoint: three runs of an earlier build gave 48, 93 and 109 ms.

## Other client calls

    bin/quorumlog bench apis --out apis

12 idle brokers held 200,000 partitions x 3 and 8,000 groups, so each had 33 times the replicas of a broker in a fleet of 400. Times are
milliseconds over 15 calls in one run on 20 cores of a shared 32-vCPU machine, and include the Java client's work.

| Call | Median | Maximum | Longest wait of another client |
|---|---|---|---|
| Metadata, one topic | 2 | 6 | 7 |
| Metadata, all topics | 29 | 66 | 12 |
| ListOffsets, one topic | 10 | 39 | 8 |
| ListOffsets, all topics, by a consumer's `endOffsets` | 1,272 | 2,679 | 128 |
| DescribeConfigs, all topics | 168 | 292 | 20 |
| DescribeLogDirs, one broker | 93 | 235 | 10 |
| DescribeGroups, one group; all groups | 1; 77 | 10; 117 | 1; 98 |
| `describeConsumerGroups` for a classic group, which backs off once | 99 | 121 | 69 |
| A new consumer joins and leaves | 288 | 396 | 95 |
| Each of the other 20 calls, at most | 26 | 159 | 112 |

`Admin.listOffsets` for 200,000 unreplicated partitions with random topic names took 1.6 to 4.2 s. With numbered names it times out,
because their hash codes collide in the Java client; ask for 10,000 partitions at a time.

## TLS

    bin/bench-tls all -w dense --rate 50000 --warmup 18 --duration 10

Each cell is the median of three alternating runs with stock Java clients, with the worst in parentheses.

| Encrypted connections | Records per CPU-second | Produce p99, ms |
|---|---|---|
| None | 38,187 (35,625) | 22 (22) |
| Of clients | 31,852 (30,377) | 22 (22) |
| All | 27,514 (26,435) | 22 (25) |

At commit bc44189, TLS everywhere cost `quarter` at half its rate a third more CPU per record, and BoringSSL saved `dense` 14%. To use it, add the jars
`netty-tcnative-classes` and `netty-tcnative-boringssl-static` (2.0.85, classifier `linux-x86_64`) to `lib/`.

## Clients of a silent broker

Each of three brokers in turn was frozen with SIGSTOP for 70 s, under 50 records/s per producer, on one virtual machine with 4 vCPUs.
A stall is the longest time, in seconds, from a record's scheduled send until its acknowledgement or delivery. Each cell is the median of the three, with the worst in parentheses.

| Client | Settings | Producer stall | Consumer stall |
|---|---|---|---|
| Java 4.4 | Defaults | 30.0 (30.0) | 30.2 (30.3) |
| | `request.timeout.ms=2000`, connection setup timeouts of 1 s | 2.04 (2.07) | 2.08 (2.17) |
| | `request.timeout.ms=1000` | 1.02 (1.05) | 1.06 (1.10) |
| | `request.timeout.ms=500`, `fetch.max.wait.ms=100`, connection setup timeouts of 250 ms | 0.52 (0.64) | 0.55 (0.72) |
| librdkafka 2.14 | Defaults | 61.2 (61.2) | 61.5 (62.4) |
| | [Recommended](../docs/compatibility.md#client-timeouts) | 1.91 (1.98) | 2.07 (3.13) |
| | Recommended, and `topic.metadata.refresh.interval.ms=1000` | 1.41 (2.55) | 1.41 (2.55) |

    bin/maven -Dquick -DskipTests package && testing/system-tests/clients/install
    bin/quorumlog cluster start --set num.partitions=6
    testing/system-tests/clients/measure_silent_broker.py cluster-data

## Operations

**At the design size.** 400 broker processes with 201,600 partitions, without traffic, on one 32-vCPU machine that other work shared. One run
each, the command's start-up included.

| `bin/quorumlog` command | Time | Replicas moved |
|---|---|---|
| `safe-to-stop 7` | 4.5 s | |
| `decommission 7` | 35.7 s | 1,503 |
| `rebalance`, to refill that broker | 20.4 s | 1,439 |

**A rolling restart of 5 controllers and 400 brokers** on that machine, at commit f0871d4 with `--parallelism 45`, took 289 s. A Java producer sent 200 records/s
to 2,000 partitions: none of 61,975 failed or was lost. With 45 JVMs starting on saturated cores, its p99 was 2.8 s and its longest
latency 14 s, and 116 brokers exited only at `controlled.shutdown.timeout.ms`. [An earlier attempt](reassignment.md#restarting-400-brokers) was stopped for lack of memory.

**200,000 partitions on 9 brokers**, with 3 controllers and the load of `bench -w fleet --dir DIR --with brokers=9,controllers=3`, on one 8-vCPU AMD EPYC
machine that was 80% busy. In one run, `rolling-restart` took 193 s, and adding and removing a controller 3 s each. No send failed and no group
rebalanced. With 44 times the usual replicas on each broker, the longest produce latency was 4.6 s for stock producers and 6.8 s for the lean driver.
In one run of that load on 12 brokers and 32 vCPUs, self-repair had rebuilt a killed broker's 50,000 nearly empty replicas after 41 s, a delay of 5 s included,
with no failed send.

**Disk space at 200,000 partitions.** 3 controllers and 3 brokers shared one 4-vCPU AMD EPYC machine, so each broker held every partition, in 2.5 GB of shared files.
Each step removed records of another 50,000 partitions, without further traffic. One run; no node logged a warning.

| Step | Call, s | Removed per broker, MB | Until the fullest broker had shrunk by 90% of that, s |
|---|---|---|---|
| Deleting 1,000 topics | 0.9 | 800 | 156 |
| Lowering `retention.ms` | 0.4 | 600 | 129 |
| DeleteRecords | 3.3 | 300 | 100 |
| Enabling compaction | 0.5 | 225 | 99 |

The first minute is the wait for a checkpoint. Rewriting took up to 222 MB of extra space. In the end a broker had 91 MB of segments, 32 MB of checkpoints
and 346 MB of WAL files for reuse.

**Under load.** 5 controllers, 6 brokers and the clients shared one 8-vCPU AMD EPYC machine, 72% to 82% busy. The load was
`bench -w quarter --dir DIR --with brokers=6 --rate 3000`, on 1,500 partitions. Each cell has all three runs. No send failed and no record was
lost, but the stall of a rolling restart **misses its target of 150 ms** on this machine.

| During | Duration, s | Produce p99, ms | Longest produce latency, ms |
|---|---|---|---|
| No operation | 30 | 12, 24, 32 | 26, 48, 74 |
| `rolling-restart` of all 11 nodes | 24, 39, 35 | 88, 107, 107 | 209, 276, 367 |
| `decommission` and `rebalance`, 810 replicas each | 11, 17, 14 | 55, 113, 79 | 203, 295, 283 |

**One hour of `bin/quorumlog soak`**, at commit 3e7d3fd plus the segment merging of c80d250, on a 4-vCPU AMD EPYC machine: 9.0 million records with no failed send,
7,887 short-lived topics, producers and groups, and 212 restarts. All 28 series were within their tolerance. The cells are the medians of the middle and the
last third, for the nodes that were never restarted. The test expires idle groups and producers after two minutes; by default they stay for days, and the heap grows
until then. [journal/soak.md](soak.md) has the earlier runs, which failed.

| Node | Live heap, MB | Resident, MB | Descriptors | Disk, MB | Files |
|---|---|---|---|---|---|
| Broker 1 | 12.27, 12.33 | 275, 276 | 103, 100 | 165, 167 | 31, 31 |
| Broker 2 | 12.25, 12.26 | 275, 288 | 102, 102 | 167, 164 | 30, 30 |
| Controller | 9.01, 9.02 | 199, 199 | 108, 108 | 0.03, 0.02 | 8, 8 |

## Monitoring

Response times with 400 idle brokers, 201,600 partitions and 8,000 groups, in one run on the shared 32-vCPU machine.

| Path | First request, ms | Later, ms | Size, MB |
|---|---|---|---|
| A broker's `/metrics` | 132 | 13 | |
| A controller's `/metrics` | 190 | 55 | |
| `/metrics/lag` | 1,363 | 57 | 1.1 |
| `/dashboard.json` | 162 | 60 | 1.7 |

## Full size

Commit 356d15c ran 5 controllers, 400 brokers, 200,000 partitions x 3 and 8,000 groups on 101 machines. **It carried 2 million records/s
with batched clients, but missed the latency target and most failover targets. With keyed records it does not reach that rate.**

    bin/quorumlog bench -w full-batched --bootstrap-server HOSTS --shard I/32 --seed 7 --start-at T --lean-threads 3 --schedule faults.json

| One run of 10 minutes | Result | Target |
|---|---|---|
| Acknowledged in the worst minute | 99.988% | 99.9%: met |
| Consumer lag after the first and the last minute | 741,000 and 753,000 records (0.19 s) | not growing: met |
| Stock produce p50, p99, p99.9, maximum, in ms | 16, 70, 181, 1,294 | p99 50: missed |
| The same for the lean driver | 18, 86, 216, 4,325 | |
| End-to-end p99, stock and lean, in ms | 73 and 537 | |
| Cluster start; all topics writable | 30 s; 7.4 s for the slowest shard's 6,250 partitions | |

| Machines | Busy cores per machine, median (highest) | Cores of all processes | Mean RSS |
|---|---|---|---|
| 64 x 4 cores in 8 racks, with 6 or 7 brokers each | 2.4 (2.9) | 70.2 | 304 MiB |
| 5 x 8 cores, one controller each | 2.0 (2.2) | 1.5 | 252 MiB |
| 32 x 6 cores, one load generator each | 2.0 (2.6) | 31.6 | 3 GiB heap |

Faults at that load, as median (worst) in milliseconds. [benchmark.md](../docs/development/benchmark.md#several-machines) defines the columns. Stalls are the stock producers'.

| Fault | Count | Writable | Stall | Stall after the undo | Metadata change | In every ISR | Target |
|---|---|---|---|---|---|---|---|
| Broker killed | 5 | 693 (806) | 430 (561) | 346 (602) | 179 (220) | 5,067 (8,278) | writable 200: missed; stall 500: median only |
| Broker paused | 5 | 899 (1,035) | 2,163 (2,228) | 1,655 (2,130) | 117 (178) | 979 (1,011) | writable 1,000: median only; stall 3,000: met |
| Machine cut off from the controllers | 5 | 1,547 (1,927) | 819 (1,376) | 709 (1,196) | 99 (135) | 1,476 (1,743) | writable 1,000: missed |
| Machine cut off from everything | 5 | 1,833 (2,024) | 2,245 (2,359) | 2,458 (3,146) | 92 (180) | 2,094 (4,795) | writable 1,000: missed |
| Machine's power cut (second run) | 5 | 2,397 (3,610) | 2,834 (5,407) | 2,671 (9,634) | 95 (117) | 21,506 (24,416) | writable 1,000: missed |
| Active controller killed | 5 | | 315 (512) | 309 (578) | 274 (337) | | 200: missed |
| Active controller paused | 5 | | 182 (291) | 143 (283) | 533 (572) | | 1,000: met |
| Controller majority down for 60 s | 1 | | 397 | 336 | 1,383 after the restart | | |
| Broker and active controller killed | 3 | 808 (1,241) | 418 (586) | 257 (995) | 379 (383) | 6,623 (9,339) | writable 2,000: met |
| Rack of 50 brokers killed (second run) | 1 | 10,268 | 9,175 | 7,143 | 140 | 38,936 | writable 4,000: missed |

No controller fault changed a leader epoch or an ISR, and no group rebalanced. During the controller kills the worst shard's p99 was
242 (467) ms, against a target of four times normal. Every election and fencing belonged to an injected fault.

![Throughput and highest latency of the first run](images/full-size-timeline.svg)

**History.** No group saw a gap, a duplicate or a reordering among the first run's 3.34 billion records, and no send failed. That run
still failed: after a mistimed power cut, a bug in the benchmark's probe stopped half of the shards (the step in the plot), so their last records, end
offsets and commits were not checked. The second run repeated the power cuts and the rack with the probe fixed, and passed every check on 780 million records.
It had a new cluster and only a minute of warm-up, after which its p99 was 144 ms.

**Load.** 32 stock Java producers wrote 3.2% of the records, and 256 stock consumers read them, with request timeouts of 2 and 2.5 s. The lean driver
ran the other 200 producers and 7,744 groups. Records have 200 bytes, with a Zipf skew within each shard. A producer sends 75 consecutive records to one partition,
as the Java producer does without keys. Every lean group joins and commits by itself, but 121 share their fetch sessions, which wait for 64 KiB or 500 ms.

**Keyed records** (`-w full`) are drawn one by one, and each group has its own sessions. Steps of 13 s ran on the first run's cluster, which still held 100,000 idle partitions.
Three shards' results were not collected, and two shards ended with a connection timeout. A shard stops after a step with a p50 above 1 s, so
200,000 records/s is the highest rate that all of them offered and achieved.

| Records/s | 25,000 | 50,000 | 100,000 | 200,000 | 500,000 | 1,000,000 | 2,000,000 |
|---|---|---|---|---|---|---|---|
| Shards, of 29 | 29 | 29 | 29 | 29 | 28 | 25 | 18, at 95% of their rate |
| Stock p99 of the median (worst) shard | 272 (5,177) | 286 (1,212) | 354 (1,794) | 507 (2,768) | 1,064 (2,981) | 1,679 (2,441) | 1,671 (3,702) |

**Hardware.** AMD EPYC virtual machines with 4 GiB per core, on shared hosts; the 13 slowest of 114 were left out. Their traffic passes through a tunnel that
uses their own cores, with round trips of 1 to 3 ms when idle. The hypervisor took a median of 4%, and up to 16%, of a broker machine's CPU. Nodes had the default
configuration and 20,000 open files, topics kept 2 minutes of records, and no partition had two replicas on one machine. A power cut began as a network cut, and
dropped the unsynced writes about 1 s later.

## Not measured

- With 400 brokers on one machine: 20 faults of each kind, 30 minutes of noise, and all brokers fetching a snapshot.
- Kafka's failovers on `standard`, apart from one kill, and its rack loss, 10 s outage and noise.
