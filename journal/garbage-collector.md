# Garbage collector and compiler options

## The problem

Nodes ran the serial collector, with a heap limit of a quarter of the machine's memory. A broker that is silent for about
300 ms is fenced, so one full collection of a large heap is a failover. But 400 brokers on one machine need a small RSS.

All runs were on 8 cores of a shared and often saturated machine, which lengthens pauses. The alternatives differ only in
options, which `QUORUMLOG_JAVA_OPTS` selects; commit 3843f13 has the earlier defaults.

## Collectors

A synthetic program that keeps about 700 MB of small objects alive and replaces them continuously, one run each. Serial and
G1 had a 32 MB young generation, and G1 and ZGC two parallel threads and one concurrent thread.

| Collector | Median pause | Longest pause |
|---|---|---|
| Serial (stopped after 25 s) | 82 ms | 2,154 ms |
| G1 | 30 ms | 128 ms |
| ZGC | 0.03 ms | 0.12 ms |

Three brokers with 1,500 partitions x 3 at 15,000 records/s and one restart, with default compiler options, one run each:

| Collector | Brokers' CPU | Median pause | Longest pause | Broker RSS | Longest controller pause |
|---|---|---|---|---|---|
| Serial | 44.4 s | 16 ms | 72 ms | 265-300 MiB | 82 ms |
| G1 | 48.3 s | 12 ms | 50 ms | 300-354 MiB | 17 ms |

With 60,000 partitions on each broker the heaps reached about 420 MB, and the longest pauses were 227 ms (Serial) and 167 ms
(G1). Neither run completed: the checker's clients timed out. In the Serial run, brokers were fenced four times for a
stalled event loop or disk; the cause was not found.

**G1 is the default.** It costs about 40 MB per node and perhaps 9% of CPU (within the noise of single runs), and it removes
the pause that grows with the heap. ZGC has by far the best pauses, but JDK 25 cannot use it with an AOT cache made for
compressed pointers, and its references are twice as large. It was not run on brokers. The heap limit is now a quarter of
memory and at most 4 GiB, ten times the largest heap seen.

## Compilers

Comparing whole runs failed: the load on the machine changed more than the options did. So the three brokers of one
cluster each ran one variant, and three runs rotated them. The load was the same as above, with the serial collector and
no fault. The window is 12 s long and starts 27 s after the run does.

| Variant | CPU before the window | CPU in the window | Of that, the broker loop | RSS |
|---|---|---|---|---|
| Default | 18.8, 14.0, 16.2 s | 7.35, 8.10, 7.93 s | 3.10, 3.19, 2.79 s | 234-245 MiB |
| Two compiler threads, `FreqInlineSize=100`, `InlineSmallCode=1000` | 12.7, 9.6, 11.4 s | 5.47, 6.01, 5.55 s | 3.18, 3.21, 3.00 s | 199-206 MiB |
| C1 only | 10.0, 6.9, 8.4 s | 5.81, 5.66, 5.41 s | 4.04, 3.80, 3.58 s | 190-194 MiB |

**Limited inlining is the default.** It saves about 30% of a node's CPU in its first 40 s and 38 MiB, and the broker loop
costs about 3% more. After hours, when nothing is left to compile, only that cost remains. C1 alone starts cheapest, but its
loop costs 26% more for ever. The expectation that two compiler threads alone would help was wrong: 47.9 s against 44.4 s.

## A heap that is too tight

**Problem.** On [separate machines](separate-machines.md), the safepoint logs showed a marking cycle on every broker every 5 s. The heap stayed near its initial 96 MB, 40 MB of it was live, and each
checkpoint's large arrays crossed the threshold of 45%. A Produce request waits for a leader and four peers, so about a tenth of the requests met a pause.

48 brokers on 8 machines with 250,000 records/s, one run each, in this order. The hypervisor took up to 43% of single machines in the last run, and 27% or less in the two before it, so the latencies do not rank the collectors.

| Collector | Pauses per broker and minute | Mean, ms | Brokers' cores | RSS, MiB | Stock p99, ms |
|---|---|---|---|---|---|
| G1, 96 MB, young generation of 32 MB | 50 to 90 | 9 to 15 | 11.2 | 324 | 172 |
| G1, 320 MB, 128 MB | 7 to 14 | 10 to 20 | 10.8 | 468 | 112 |
| Generational Shenandoah, 400 MB | 15 | under 1 | 10.9 | 653 | 128 |
| ZGC, 400 MB | not counted | 0.1 on 8 brokers | 11.7 | 608 | 88 |
| G1, 320 MB, again | not counted | | 11.2 | 470 | 185 |

The first run had a longer warm-up, and so half a core less of compilation. The concurrent collectors need a heap several times the live data at all times, which a broker with 512 MiB lacks.

**Taken: G1, with `MinHeapFreeRatio=80`.** A fixed initial size would raise the limit of a small broker, and a percentage of the memory would give each broker of a large machine gigabytes.
With the ratio, the first marking cycle grows the heap to five times its use, within the old limit, and the young generation may take a third of it. An idle broker never marks, and stays small.
The young generation later [got a minimum](small-record-cost.md#the-young-generation).
