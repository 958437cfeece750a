# Measurements of d2bcc586

The figures are from commit d2bcc586, which precedes feature level 4, with default settings, so each record is synced on all in-sync replicas before it is acknowledged. Those marked * include 14075805, which
saves disk reads of producer state. Later commits fix failure paths and shorten garbage collections. "0.1.0" is the previous release. [`quorumlog bench`](../docs/development/benchmark.md#several-machines) repeats the measurements.

## Method

| Layout | Brokers | Partitions x 3 | Records/s | Groups | Broker machines | 5 controllers | Load generators |
|---|---|---|---|---|---|---|---|
| Full | 400 | 200,000 | 2,000,000 | 8,000 | 64 x 4 cores | 4 cores each | 32 x 6 cores |
| Eighth | 48 | 24,000 | 250,000 | 960 | 8 x 4 cores | 2 cores each | 4 x 6 or 8 cores |

All are AMD EPYC virtual machines on shared hosts. Each runs a network tunnel on its own cores, up to half of its time is stolen, and the fastest is twice as fast as the slowest,
so **compare only figures in the same row**.

The load is keyed: each record draws its partition, and each group has its own connections. Stock Java clients send about 3% of the records, to topics on every broker, and
a lean driver sends the rest with the same requests. **Latencies are those of the stock clients**, in milliseconds from each record's scheduled send.
The lean driver's are higher, most of all under overload, where records that would wait over 10 s are not sent. Every acknowledged record is checked on delivery.

A **stall** is the longest latency from a fault until recovery. **Writable** means that a new client is acknowledged on every affected partition.
Faults show the median, and the worst in parentheses. The first one counts.

## Full size

One run of 29 minutes acknowledged 3.43 billion records through 42 faults. No send failed, no record was missing, duplicated or reordered, no group rebalanced, and no controller fault moved a leader.
Its stock producers had `request.timeout.ms=1000`.

![Throughput and latency over the full-size run, with its faults](images/full-size-timeline-d2bcc586.svg)

| Ten minutes before the first fault | Target | Measured |
|---|---|---|
| Rate | 2,000,000 records/s, 99.9% acknowledged in each minute | 2,000,000; at least 99.981% |
| Consumers' lag | Not growing | 51,000 records after the first minute, 28,000 after the last |
| Produce p50 and p99; end-to-end p99 | p99 50; 80 | 46 and 165; 164. The lean driver's were 52 and 184; 183 |
| Cores | 256 for the brokers | Brokers 86, controllers 1.2, generators 38. The busiest machines were at 84% with brokers and 64% with generators |
| 200,000 new partitions are writable | 10 s | 5.9 s |

| Event | Faults | Target | Writable | Stall | Stall at its return |
|---|---|---|---|---|---|
| Broker crash | 5 | Writable in 100; stall 250 | 332 (448) | 503 (597) | 361 (488) |
| Broker paused | 5 | 500; 1,500 | 593 (657) | 1,346 (1,574) | 575 (2,366) |
| A machine is cut off | 5 | 500; 1,500 | 663 (794) | 1,059 (1,217) | 661 (1,193) |
| A machine loses power | 5 | 500; 1,500 | 765 (972) | 1,207 (11,545) | 1,748 (21,708) |
| A machine is cut off from the controllers | 5 | | | 797 (980) | 343 (976) |
| Broker and active controller | 5 | Writable in 1,000 | 493 (550) | 844 (1,193) | 544 (709) |
| A rack of 50 brokers | 1 | Writable in 2,000 | 23,882 | 2,613 | 101,601 |
| Active controller crash | 5 | Next metadata change in 100 | That change: 319 (365) | 488 (723) | |
| Active controller paused | 5 | The same in 500 | That change: 537 (597) | 352 (528) | |
| Three of five controllers are down for a minute | 1 | No effect on clients | | 2,086 | |

The rack failed while 1,979 partitions still lacked a replica from the power losses, so those refused writes until it was back. The 28 of 32 generators without such partitions could write after at most 1,782.
One broker exited in that minute, [probably on a full shared disk](full-size.md#the-third-keyed-run). After a crash's commit, the broker's peers had applied it in 61 (137) and all brokers in 63 (137), against targets of 20 and 100.

## Load, on the eighth layout

Three runs each, alternating with 0.1.0 on the same machines.

| Load | Measure | Target | Measured | 0.1.0 |
|---|---|---|---|---|
| Keyed | Produce p50 | | 55, 46, 50 | 289, 270, 272 |
| | Produce p99 | 50 | 248, 166, 395 | 1,212, 1,434, 1,344 |
| | End-to-end p99 | 80 | 248, 169, 406 | 1,106, 1,253, 1,163 |
| | Busiest machine | 60% | 86%, 80%, 84% | 98%, 95%, 97% |
| Keyed, 5,000 records/s | Brokers' cores | 2 | 7.8, 7.8, 7.6 | 8.8, 9.2, 8.4 |
| Mixed, a minute after a topic became hot* | Produce p99 | 50 | 289, 311, 156 | 1,098, 1,049, 1,221 |
| Scattered, on 12 machines* | Produce p50 | | 279, 285, 256 | 999, 1,090, 1,057 |
| | Produce p99 | 100 | 4,096, 11,141, 6,062 | 3,998, 2,998, 3,179 |
| Random topic names, created one by one | Produce p99 after 10 minutes | 50 | 219, 118, 114 | 987, 1,335, 1,712 after one |
| | In the first minute | | 17,170, 4,719, 8,192 | |
| | The last move | Within 10 minutes | In minute 7, 5, 9 | |
| Twice the sustainable rate for a minute* | Acknowledged, of 1,500,000 records/s | Within 10% of the peak | 1,200,000, 1,126,000, 1,287,000: 99%, 96%, 99% | Of 500,000: 469,000, 457,000, 461,000 |
| | Fencings and ISR shrinks | None | None | No fencing |

The slowest machine sets the p99: on other machines, or later in a run, the keyed load had 99 to 164. With a 16 ms tick at 5,000 records/s, brokers took 6.4 cores in one run. In one mixed run a live broker was fenced 5 s after a cold start at the full rate.
The mixed and the overload runs used the machines' system disks, because the 8 GiB data disks filled.

**A cluster that 0.1.0 created failed in all three runs** in which it got the full load right after its upgrade. While the balancer moved its partitions, the p99 was 7 to 44 s and consumers fell behind retention.
In the longest run a [broker halted](bugs.md) on a defect that is now fixed, the balancer then waited for it, and the p99 stayed at 650 to 920.

## Failover, on the eighth layout at full load

| Event | Faults | Target | Measured | 0.1.0, afterwards on the same machines |
|---|---|---|---|---|
| Broker crash | 10 | Writable in 100; stall 250 | 259 (431); 487 (727), and 371 (623) at its return | 1,628 (5,461); 3,254 (12,729), and 2,235 (13,696) |
| Consumers, in those crashes | 10 | The stall + 250; no rebalance | 579 (735); none | 4,692 (13,550) |
| Its peers, and all brokers, apply the commit | 10 | 20; 100 | 41 (102); 46 (102) | |
| Broker and active controller | 10 | Writable in 1,000 | 395 (680) | 2,031 (4,694) |
| A rack | 10; 3 | Writable in 2,000 | 1,749 (5,700), and a stall of 3,104 (9,459) at its return | 14,977 (31,329), and 23,874 (32,948) |
| Silent broker, `request.timeout.ms=1000` | 10 | Writable in 500; stall 1,500 | 479 (550); 1,156 (1,334) | |
| Active controller crash; pause | 10 each | Next metadata change in 100; 500 | 227 (291); 427 (473) | |
| Data path, in those faults | 20 | No leader or ISR change; p99 within twice the normal 164 | None; 218 (354) and 182 (217) | |
| Graceful restart | 10 | No failed send; stall 150 | None; 260 (1,477), and 378 (717) at its return | |
| Restart after 10 s | 10 | In every ISR in 5,000; stall 250 | 6,670 (14,816); 261 (441) | |
| A machine with 100 ms of delay; with a capped disk* | 2 each | p99 within twice the normal 131 after 5 s; no flapping | 86 to 257; 79 to 89. Each was detected once, within 2.8 s | |
| Power loss of all machines | 1 | Writable in 10 s | The last leader was elected 14.2 s after the start command | |
| That, and one machine stays down | 1 | 10 s after `recover` | The last was elected after 7.0 s, and reconciled after 10.3 s | |

Thirty minutes of `standard` on 12 brokers, with 200 ms pauses, busy cores, 50 ms syncs and 1% packet loss, had no election, fencing or ISR shrink.*

Under 0.1.0 the generators were up to 3.4 s late for about half of the faults, so its column is rough.
Tuned Apache Kafka on the same machines was writable 3,871 (23,335) after three crashes, with 1,000 records/s offered. That run's consumers failed on topics of an earlier attempt, so its latencies are not valid, and its highest rate was not found.
On other machines it [saturated at 2,500 records/s](measurements-of-ed4417fe.md). Six of its brokers on 4 cores is not a size that it is meant for.

## Feature level 5

Commit 06bf7775 alternated with 009053e4, the release of level 3, on one machine of 32 AMD EPYC cores shared with the clients. Each cell has one figure per run of
`quorumlog bench -w standard --duration 30 --faults kill-broker --repeat 5`. The host was busy in the first run of level 3.

| | Level 3 | Level 5 |
|---|---|---|
| Records per CPU-second | 16,900, 16,900, 18,500 | 16,400, 16,400, 17,300 |
| Produce p99 | 74, 66, 51 | 65, 64, 53 |
| Writable after a broker crash | 140 (275), 79 (96), 81 (104) | 125 (144), 105 (173), 112 (203) |
| Producers' stall in that crash | 614 (1,325), 229 (768), 207 (643) | 257 (857), 265 (611), 245 (673) |

A failover at level 5 waits for a second metadata entry. On such a machine, 400 brokers create 200,000 partitions [without a false fencing](bugs/mass-fencing-on-shared-host.md).

## One machine

Medians of three runs that alternate with 0.1.0, whose figures are in parentheses, on 32 AMD EPYC cores shared with the clients. The host was busy, more so in this build's runs:
in one later run on a quiet host, `standard` had 15,500 records per CPU-second and a produce p99 of 47. The runs of Apache Kafka failed, so there is no ratio to it.

| `quorumlog bench -w` | Records per CPU-second | Produce p99 | End-to-end p99 |
|---|---|---|---|
| `quarter` | 10,500 (10,600) | 23 (22) | 33 (32) |
| `standard` | 13,100 (12,200) | 160 (59) | 157 (72) |
| `dense` | 57,400 (59,700) | 23 (24) | |

| Run once | Measured |
|---|---|
| `quarter` at 480,000 records/s, the highest step | p99 27 (29) |
| `dense` during a backlog read or a rebuild | 1.2 (1.3) times the normal p99 |
| A restart after 10 million metadata records | A broker serves after 1.0 s, a controller after 2.0 s |
| 400 brokers, idle | Start in 57 s (44); 189 MB (160) and 0.022 core (0.016) each. The active controller takes 0.31 core (0.25), and survives 160,000 requests/s |

With 1,002 **simulated** brokers, 2 million partitions and 4 GiB per node, as medians of three runs of the same kind of machine, with the worst in parentheses. [The journal](control-plane-size.md) describes
those runs, and `quorumlog bench control-plane --simulated-brokers N --phases kill-controller,kill-rack` times the same faults.

| Fault | Measured |
|---|---|
| One of three racks crashes | All its brokers are fenced after 3.4 s (3.9). The target is 2 s |
| The active controller crashes | The next change commits after 77 ms (86), or 104 ms (106) while that rack is down |
| A controller restarts | It has caught up after 4.5 s (4.7) |

In `quorumlog bench stress` no node exited or was fenced. An unrelated producer's worst latency, against a target of 100, was 152 beside 20,000 producer restarts, and at most 98 beside the other loads that were run with default memory.
With 2 GiB, three more loads reached 120 to 153. Compaction of 220,000 updates/s fell behind once on 8 cores. [The journal](stress-latency.md) has every run.
