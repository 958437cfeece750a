# Restart time

## The problem

A killed broker was back in every ISR 6.4 to 7.5 s after the restart command; the target is 3 s. When its leaderships
returned, writes stalled for about 1 s.

All figures here come from an external checker with 3 controllers, 3 brokers, 1,500 partitions x 3, 15,000 records/s and
a 10 s outage. Nodes and clients shared 8 cores of a machine whose other cores were busy too. The time follows the
contention closely, so each row states how busy those 8 cores were. The runs of this first table were not alternated, and the
first two had 30 consumer groups where the others had 6.

| Seconds after the command | Busy | Node's first log line | WAL replayed | Registered | Serves clients | In every ISR |
|---|---|---|---|---|---|---|
| Before | 91% | 4.05 | 5.69 | 7.45 | 7.90 | 11.3 |
| AOT cache, no picocli | 95% | 1.39 | 2.59 | 3.26 | 3.34 | 6.1 |
| The same, with a profiler attached | 64% | 0.68 | 0.96 | 1.12 | 1.17 | 1.9 |
| With slow-start failback, five sets of JVM options | 78-91% | 0.79-1.53 | 1.20-2.67 | 1.57-3.17 | 1.73-3.40 | 3.0-4.7 |
| Final options | 91% | 1.19 | 1.77 | 2.18 | 2.32 | 3.3 |
| Final options, SIGTERM and a 2 s outage | 91% | 1.08 | 1.78 | 2.23 | 2.38 | 2.9 |

Seven of the first 11 s were two cold JVMs, the launcher's and the node's, loading classes and interpreting. In the
profile of the 1.9 s run, the node's first 5 s cost 0.34 s of CPU on the main thread (0.13 s of it recovery), 1.4 s on the
broker loop and more than 4 s in the compilers. The replication protocol was never the largest cost.

## What changed

**An AOT cache** (JEP 483, with the method profiles of JEP 515). `quorumlog train` runs 3 controllers and 3 brokers in one
JVM through a broker crash, a restart, a failback, a controller crash and a controlled shutdown. One cache therefore
serves brokers, controllers and the launcher. For a lone broker with 126 logs, from exec to the end of recovery, three
pairs of runs without and with the cache took 1.52 and 0.62 s, 0.98 and 0.75 s, and 0.91 and 0.78 s.

- It costs 17 s per build: 4 s of training and two dumps of 5.6 s. The dumps are the JVM's and cover 7,400 classes. Running
  it in the background was rejected, because whether a node has a cache would then depend on timing.
- It adds about 30 MB of RSS. `-XX:ArchiveRelocationMode=0` keeps those pages clean and shared between nodes: private
  dirty memory was 101 MB without a cache, 140 MB with a relocated one and 99 MB with this option. The price is that the
  cache's address is not randomized.
- **JDK 25.0.3 accepts a cache after a jar's modification time has changed**, even with `-XX:AOTMode=on`. The first check,
  "the cache is newer than every jar", would have let a restored older jar through. `bin/aot-cache` now compares names,
  sizes and times. A truncated cache, ZGC and a heap above 32 GB make the JVM print an error and go on without the cache.

**No picocli on the restart path.** Its class files are too old for the cache, and it inspects every subcommand by
reflection: about 0.29 s in a class-loading trace, paid by the launcher and again by the node. With the cache alone,
`cluster status` took 0.68-0.89 s against 0.81-0.83 s without. `Main` now recognizes the plain forms of `broker`,
`controller` and `cluster start-node`; every other form goes to picocli.

**Cheaper compilation:** see [garbage-collector.md](garbage-collector.md).

**Slow-start failback.** A batch used to give a broker up to 250 leaderships at once. Now it gives 4 plus a quarter of
those that the broker holds, so 500 return in under 20 batches, in about 2.2 s instead of 1. The rule needs no state, so a
new active controller continues it. The longest canary write after the restart was 195 and 280 ms before, and 120, 128,
130, 199 and 359 ms after, the last with the C1 compiler alone. That is suggestive and no more: the sets of options differed.
With the final options it was 206 ms after SIGKILL and 70 ms after SIGTERM.

## Result

Commits ca86099 and b44a42f, alternated three times with the same workload. Other changes landed between the two as well.

| Measure | Before | After |
|---|---|---|
| In every ISR, after the command | 5.50, 4.62, 3.94 s | 2.17, 2.04, 1.99 s |
| Serves clients, after the command | 3.91, 3.16, 2.63 s | 1.44, 1.39, 1.34 s |
| Longest canary write after the restart | 312, 320, 192 ms | 84, 77, 66 ms |
| `cluster start` | 6.1, 4.2, 4.1 s | 2.9, 2.3, 2.4 s |
| Brokers' CPU in the 21 s around the restart | 45.5, 49.0, 43.6 s | 31.2, 32.2, 31.1 s |
| Of that, the broker loops | 11.3, 13.3, 12.9 s | 14.5, 15.1, 14.9 s |

The loops cost more. The restarted broker works for 2 s longer in that window, which may not explain all of it; G1's
barriers and the limited inlining are the other candidates. The launcher and the node's JVM still take 0.7 s, and so does
catch-up.

## Not done

[Later work](cold-start.md) covers the last two items.

- A synthetic warm-up inside the node. The compilers already take most of a restarted node's CPU, so it would compete
  with catch-up; the cached profiles and the slow start use real traffic instead.
- Checkpoint decoding goes through `WireCodec`'s reflection (60 of recovery's 130 ms), and generates about 140 lambda forms
  per start that the cache does not hold.
- A restart after 10 million metadata records, and a restart at 400 brokers, were not measured.

## Twelve brokers at the standard load

An external checker ran `baseline` (3843f13) and 5e072ef alternately, three times each, on an otherwise idle virtual machine
with 32 vCPUs. [docs/performance.md](../docs/performance.md) has the method. Times are in milliseconds, in run order.

Every run exited with status 0, with no failed send, client error or violation. Each controller fault changed no leader
epoch, and each broker fault changed 500. The vCPUs waited for the host for 67, 46 and 9 s in total in the `baseline` runs,
and for 74, 6 and 30 s in the others; within each commit, steady latency rises with that wait.

| Measure | `baseline` | 5e072ef |
|---|---|---|
| Cluster start | 4,974 / 4,332 / 4,040 | 2,038 / 2,024 / 2,081 |
| Topics acknowledged | 1,054 / 1,014 / 950 | 587 / 603 / 630 |
| Topics writable | 3,130 / 2,907 / 2,901 | 2,294 / 2,336 / 2,668 |
| Warm-up: records/s | 59,801 / 59,919 / 59,909 | 59,904 / 59,951 / 59,940 |
| Warm-up: produce p50 | 74 / 57 / 39 | 51 / 34 / 37 |
| Warm-up: produce p99 | 1,765 / 1,380 / 1,103 | 429 / 383 / 371 |
| Warm-up: produce max | 2,308 / 1,936 / 1,769 | 723 / 702 / 761 |
| Warm-up: records per broker CPU-second | 6,915 / 6,977 / 6,907 | 8,786 / 8,527 / 8,419 |
| Warm-up: broker cores | 8.62 / 8.56 / 8.62 | 6.80 / 7.01 / 7.10 |
| Warm-up: controller cores | 0.49 / 0.43 / 0.40 | 0.42 / 0.40 / 0.41 |
| Warm-up: client cores | 16.08 / 16.81 / 17.41 | 18.27 / 18.37 / 18.40 |
| Steady: records/s | 60,706 / 60,305 / 60,620 | 58,816 / 60,026 / 59,312 |
| Steady: produce p50 | 54 / 40 / 30 | 48 / 27 / 29 |
| Steady: produce p99 | 162 / 97 / 87 | 121 / 57 / 82 |
| Steady: produce max | 264 / 145 / 133 | 205 / 86 / 211 |
| Steady: records per broker CPU-second | 10,467 / 10,144 / 10,729 | 10,983 / 10,097 / 10,147 |
| Steady: broker cores | 5.89 / 5.96 / 5.94 | 5.38 / 5.97 / 5.87 |
| Steady: controller cores | 0.31 / 0.27 / 0.26 | 0.45 / 0.42 / 0.43 |
| Steady: client cores | 18.26 / 18.74 / 19.45 | 18.29 / 19.30 / 19.21 |
| Faults: records/s | 60,024 / 59,992 / 59,989 | 60,015 / 59,991 / 60,003 |
| Faults: produce p50 | 50 / 53 / 41 | 57 / 36 / 45 |
| Faults: produce p99 | 774 / 493 / 542 | 399 / 216 / 411 |
| Faults: produce max | 3,611 / 3,695 / 3,514 | 3,617 / 3,664 / 3,650 |
| Faults: records per broker CPU-second | 9,661 / 9,597 / 9,321 | 10,468 / 9,956 / 10,271 |
| Faults: broker cores | 6.21 / 6.25 / 6.44 | 5.73 / 6.03 / 5.84 |
| Faults: controller cores | 0.47 / 0.47 / 0.47 | 0.44 / 0.42 / 0.43 |
| Faults: client cores | 18.83 / 18.71 / 19.18 | 19.07 / 19.36 / 19.09 |
| Controller kill: metadata change | 371 / 689 / 374 | 203 / 165 / 114 |
| Controller kill: producer stall | 382 / 298 / 320 | 209 / 137 / 205 |
| Controller kill: canary stall | 304 / 160 / 206 | 134 / 110 / 124 |
| Controller kill: canary stall after the undo | 170 / 128 / 113 | 183 / 111 / 144 |
| Controller pause: metadata change | 502 / 590 / 638 | 476 / 389 / 418 |
| Controller pause: producer stall | 200 / 313 / 247 | 241 / 161 / 238 |
| Controller pause: canary stall | 166 / 223 / 130 | 147 / 131 / 136 |
| Controller pause: canary stall after the undo | 132 / 190 / 104 | 129 / 67 / 122 |
| Broker kill: leaders moved | 220 / 146 / 146 | 328 / 188 / 208 |
| Broker kill: in every ISR | 8,084 / 8,866 / 7,103 | 3,100 / 3,143 / 2,883 |
| Broker kill: producer stall | 2,776 / 1,898 / 1,991 | 1,986 / 1,123 / 2,111 |
| Broker kill: canary stall | 442 / 417 / 302 | 683 / 481 / 777 |
| Broker kill: canary stall after the undo | 1,711 / 1,035 / 1,264 | 288 / 258 / 308 |
| Broker SIGTERM: leaders moved | 62 / 96 / 37 | 80 / 195 / 59 |
| Broker SIGTERM: in every ISR | 6,191 / 5,909 / 6,514 | 2,697 / 2,603 / 2,892 |
| Broker SIGTERM: producer stall | 530 / 763 / 577 | 423 / 378 / 589 |
| Broker SIGTERM: canary stall | 153 / 288 / 177 | 265 / 148 / 252 |
| Broker SIGTERM: canary stall after the undo | 1,006 / 1,049 / 639 | 261 / 251 / 298 |
| Broker pause: leaders moved | 366 / 498 / 384 | 378 / 320 / 406 |
| Broker pause: in every ISR | 362 / 443 / 586 | 541 / 467 / 809 |
| Broker pause: producer stall | 3,610 / 3,694 / 3,512 | 3,616 / 3,662 / 3,649 |
| Broker pause: canary stall | 588 / 568 / 586 | 624 / 555 / 596 |
| Broker pause: canary stall after the undo | 268 / 178 / 253 | 273 / 126 / 188 |
| Acknowledged records | 8,071,147 / 8,069,554 / 8,078,222 | 8,073,430 / 8,092,187 / 8,083,122 |

The return to every ISR after a kill fell from 8.1 to 3.1 s, just short of the 3 s target. The canary's stall at the kill
itself rose from 302-442 to 481-777 ms, which was not investigated.
