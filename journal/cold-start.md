# The CPU time of a broker's start and first minute

**Problem.** On 400 brokers, six or seven to a machine of 4 cores, a crashed broker served after 3 to 6 s and a rack after 9 to 15 s. A cold cluster's first minute once stalled a write for 34 s.
Those machines had no idle time, so the aim was less CPU time, not more overlap. Times are in milliseconds.

## The trace

One run of `bench -w full` at the start of this work, on 64 machines with 13% steal:

| What | Measured |
|---|---|
| The first 30 s of load, of 256 cores | Event loops 57, **C2 42**, C1 7. The loops waited for another 134 |
| JIT warm-ups that ended in the first 15 s of load | **105** |
| A returning rack's first 10 s, of 84 cores | **C2 17**, event loops 16, C1 15, main threads 15 |
| One crash: the JVM's start; recovery; from there until its registration is applied | 675 to 1,636; 630 to 1,612; **1,698 to 3,251** |
| Of the last part, in the two restarts that were read in detail | 0.5 to 0.6 s of wiring, 0.3 to 1 s for the first task of the metadata, and the rest in slices of its own log. No snapshot was transferred in the whole run |
| The controller in a rack's first loss, from the decision to the append | 16, so its warm-up and eager compilation suffice |

On one machine, six brokers with 1,560 replicas and 26 MB of WAL each were killed and restarted together on 4 cores. Each had used 3.4 s of CPU time when it served:
1.1 in the main thread (0.25 to map the AOT cache, 0.35 for recovery), 0.9 in C1, 0.6 in C2, 0.3 in the watchdog's JVM and 0.25 in the event loop.

## C2

With an AOT cache, a method that the training run has optimized is queued for C2 at its first notification from C1's code, whatever the thresholds are. That was after 256 calls.
Six brokers of one cluster each ran one variant, with 5,000 records/s each and no warm-up, on 4 shared cores. Their loads differ by about 5%. The cells are CPU time, from one run per group.

| Variant | C2 before the load | C2 in all | Loop, first 10 s | Loop, last 10 s |
|---|---|---|---|---|
| **60 s:** notification after 2^8 calls, and low thresholds (before) | 4,825 | 12,159 | 1,469 | 1,904 |
| 2^11 and the JVM's thresholds | 1,506 | 8,795 | 1,475 | 1,897 |
| As before, with less inlining and no escape analysis or unrolling | 2,821 | 8,819 | 1,525 | 2,098 |
| As before, with uncommon traps | 4,195 | 12,212 | 1,414 | 1,723 |
| C1 alone | 0 | 0 | 1,930 | 2,752 |
| **100 s:** before | 4,296 | 12,734 | 1,583 | 1,644 |
| 2^13, and no profiling while C2 has a queue | 500 | 6,552 | 1,538 | 1,650 |
| 2^14 (taken) | 340 | 6,172 | 1,563 | 1,676 |
| 2^15 | 265 | 5,714 | 1,703 | 1,728 |

So half of C2's work bought at most 2% of the loop's. The package `metadata` keeps an eighth of these limits, because a rack's fencing runs its rarely called code for 200,000 partitions.
Controllers keep the old options: they have their own machines. The variant with uncommon traps may be up to 10% cheaper in steady state, which one broker in one run cannot show, and it [deoptimizes at the first failure](jit-warmup.md).

| Rejected | Why |
|---|---|
| C1 after 512 or 1,024 calls instead of 128 | It saves 200 to 400 of C1, and the interpreter takes most of that back by the first 10 s of load |
| No profiles from the AOT cache | 3,261 until serving, against 3,114 and 3,066 |
| No huge pages | Twice the page faults, and 3,321 |
| Holding C2 until the broker serves | The JVM has no supported switch for it |

## The rest of a start

Six restarts at once, three alternating rounds on shared cores. The cells are the means of the six.

| Build | CPU time until it serves | Its parts |
|---|---|---|
| Before | 3,282, 3,501, 3,453 | C2 610, watchdog 305 |
| With the options above, and an AOT cache for the watchdog | 2,923, 2,954, 3,083 | C2 350, watchdog 145 |
| With native reflection too | 2,668, 2,761, 2,787 | The main thread and C1 each use 100 less |

**Reflection.** The JDK implements it with method handles, and each new signature generated classes that no AOT cache can hold. A start loaded 471 classes from outside the cache, and now 123.
Native calls are slower, which a checkpoint with many producers would feel, so `RecordAccessor` creates handles for a record after 20,000 calls.

**Metadata.** A broker wrote a snapshot only after 2 to 4 MB of entries, and replayed all of them in cold code. Loading a snapshot of 200,000 partitions on simulated brokers takes 170 to 200 of the loop's CPU time, and it has 1 MB.
With a million scattered partitions, 22 MB of snapshot took 830 and 10 MB of entries 1,200. `EarlySnapshots` now writes one when the entries exceed 128 KB and a quarter of the snapshot.
It waits 10 to 40 s first, because a lower limit alone would have every broker encode its image during a rack's failover. `ReplicationTest` counts the replayed entries. Beside 400 simulated brokers, three restarts with 3.3 MB of entries used 2,574, 2,496 and 2,436 of CPU time, and the next three, from the early snapshot, 2,122, 2,003 and 2,161. Those entries were mostly topic creations.
The training run now writes and loads snapshots too.

## The warm-up under the first load

A new cluster is idle for some tens of seconds, so each machine runs its brokers' [warm-ups](jit-warmup.md) in turn, and one is under way when the load arrives. It went on for as long as its steps made progress, with two cores, in the heap of a broker that was itself cold.
It is now cancelled when the machine is over 85% busy and other processes alone exceed the limit for its start. It is tried three times.
This and C2 are the likely causes of the 34 s, but **that stall was not reproduced:** the longest write of the run above was 4.4 s, and the old run left no trace.

## Wall time

All changes together, alternating on a quiet machine: 18 brokers, 90,000 records/s for 10 s without a warm-up, and then a rack's crash for 3 s. The six restarted brokers had 4 cores of their own.
By a mistake in the pinning, all other nodes shared 8 cores instead of 20, and saturated them. Every record was correct, and no live broker was fenced.

| Three runs each | Before | After |
|---|---|---|
| The cluster serves, s | 11.3, 9.8, 9.6 | 6.8, 7.3, 8.1 |
| Topics writable, s | 3.4, 2.7, 2.8 | 1.7, 1.7, 1.7 |
| The longest cold write: stock | 1,253, 795, 750 | 631, 872, 537 |
| The same: lean | 1,688, 844, 831 | 651, 1,597, 696 |
| The rack's loss: writable | 630, 968, 539 | 617, 576, 746 |
| Its stall | 1,343, 893, 630 | 824, 722, 920 |
| Its return: serving | 4,159, 5,786, 4,285 | 3,306, 3,727, 3,641 |
| Full ISRs | 7,182, 8,365, 8,292 | 5,153, 5,296, 5,277 |
| The stall at the return | 341, 272, 298 | 464, 189, 251 |

The start and the return gain. The stalls and the failover are within the noise: in the first 10 s of load C2 still used 2.9 cores against 3.2, and the loops 2.7 against 2.4. A first failover after minutes of load was not compared.
An earlier comparison, with 18 s of load and 3 cores for the restarted rack, gave no figures for the old build, which exceeded the limit of 70 s three times. The new one, still without the changes to reflection and snapshots, served after 5,723, 4,199 and 4,300.

## What stands in the way

The remaining 2.7 s are flat: 0.9 in the main thread, 0.85 for C1 to compile about 3,000 methods, 0.3 in C2 and 0.25 in the loop. No package has more than 0.13 s of either compiler.
Six such starts need 3.3 to 4.6 s of a machine's 4 cores. Getting to 2 s needs stored compiled code, which JDK 25 lacks, or fewer JVMs per machine.
