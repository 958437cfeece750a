# The length and phase of the tick on shared machines

## Problem

At [full size](time-at-full-size.md) the tick was 26 of a typical write's 38 ms, on machines that were 36% idle. Acknowledgements took 10 ms there, and from 8 ms on the tick was 32 ms for writes and fetches alike.
After a crash, a new leader's first write and each of a producer's five retries waited for such a tick, because a busy machine kept its interval.

**Method.** Six brokers with the shape of `full` (30,000 records/s, 3,000 partitions, lean share 0.97) ran on three cores, and the generator and a controller on two others. All packets passed a TUN device, whose reader shared the brokers' cores and spent 15 µs more on each.
Steal time was *emulated* by a real-time busy loop on each core, in exponential bursts of 5 ms. This reproduced the full size: a p50 of 36 ms and a p99 of 81 to 97, loops that waited 1.7 times as long as they ran, and sync workers 4.5 times, with a third of the cores idle.

*Shared* figures are from an Intel Xeon VM that other work also loaded. There variants took turns within one run, in steps of 5 or 8 s. *Quiet* figures are from a 32-core AMD EPYC machine that ran six such clusters at once. Latencies are the stock producers', in ms.

## The length

Shared, with forced intervals. Cores are those of the loops, the sync workers and the tunnel.

| Tick; fetch interval | No steal: p50 | p99 | 10% steal: p50 | p99 | Cores with steal |
|---|---|---|---|---|---|
| 64; 128 | | | 70, 72, 75, 74 | 350, 121, 132, 172 | 0.99 |
| 32; 64, as before | 46, 36, 32 | 107, 71, 53 | 44, 40, 38, 39 | 145, 94, 89, 86 | 1.18 |
| 16; 32 | 24, 20, 23 | 635, 35, 81 | | | |
| 16; 64 | 26, 19, 26 | 62, 38, 60 | 34, 28, 23, 29 | 185, 70, 81, 103 | 1.31 |
| 8; 64 | 22, 15, 18 | 84, 64, 67 | 28, 29, 75, 30 | 77, 95, 172, 104 | 1.41 |

Without steal, fetching every 32 ms cost 0.09 cores more than every 64. So **fetches keep the former rule, and writes get their own:** 16 ms until acknowledgements take 16, 32 ms until they take 48, and then 64.
A third of the p50 goes for 11% more of those cores. The p99 hardly changes, because it is waits for cores and pauses. A tick of 8 ms gains nothing under steal.
On two cores without idle time, 16 ms was worse than 32 (p50 786, 545, 344, 256 against 385, 186, 161, 87), which is why the stretch stays.

The rule itself gains less than the forced interval, because acknowledgements often exceed 16 ms under steal. Quiet, it alternated with its parent, three times, with 10% steal. These are seconds 29 to 39 from cold, over all [scheduler settings](#scheduler-settings). Five of the parent's 18 clusters missed their start.

| Build | p50: median (range) | p99: median (range) | p99 with C2 at nice 10 |
|---|---|---|---|
| Parent | 37 (37 to 50) | 153 (79 to 313) | 93, 84 |
| New rule | 31 (25 to 61) | 127 (80 to 504) | 125, 124, 114 |

**So the p50 falls by a sixth, and the p99 is not shown to improve.** In the last column it is worse.

## After a leader change

| | Before | Now |
|---|---|---|
| Which brokers react | All of the cluster. Each searched every metadata change for a new leader | Those with a replica of the partition |
| A machine that is under half busy | No tick until the next sample | The same, and at most 4 ms for 500 ms |
| A busy machine | The full interval | A quarter of it for 500 ms: 4, 8 or 16 ms. Fetches keep theirs |

No tick at all was rejected for busy machines, because a rack's loss reaches every broker at once. In `TickTest` (simulated, a tick of 20 ms), a crash and five writes in sequence took 100 ms before, and take under 40.

**Real brokers did not show that gain.** Shared, on an overloaded machine, with all three changes and one kill per run, 34 s from cold:

| Build | p50; p99 before the kill | From the applied fencing until reconciled | Writable | Stall |
|---|---|---|---|---|
| Parent | 37; 93 and 40; 111 and 38; 79 | 214, 213, 254 | 589, 390, 524 | 397, 399, 439 |
| Now | 23; 80 and 44; 135 and 44; 179 | 213, 239, 246 | 437, 551, 463 | 427, 401, 449 |

There all six brokers handle the failover on the same three cores, with cold code, so the tick is probably not what they wait for. That was not traced. The last two runs of the new build had under half as much idle time as the other four.

## The phase

Tick clocks began at the wall clock, so the six brokers of a machine, which belong to different cells, all woke together. That is why loops waited while a third of the time was idle. Each cell now has an arbitrary phase.
Shared, with two cells and one broker of each on every core:

| Tick | Phases | p50 | p99 | Loops' wait for a core, in cores |
|---|---|---|---|---|
| 32 | Equal | 51, 35, 34, 35 | 330, 68, 64, 72 | 0.92, 0.95, 0.90, 0.76 |
| | Opposite | 35, 32, 38, 33 | 90, 63, 126, 78 | 0.84, 0.70, 1.15, 0.74 |
| 16 | Equal | 22, 22, 24, 26 | 59, 77, 77, 90 | 1.01, 0.96, 1.16, 1.40 |
| | Opposite | 23, 21, 20, 22 | 60, 55, 59, 78 | 1.06, 0.84, 0.70, 0.78 |

The gain is about 2 ms, in six of eight pairs, and opposite phases are its best case. An [earlier trial](messages-per-record.md) on separate machines was inconclusive. It was taken because it costs nothing, and **has no figure at full size.**

## Scheduler settings

Warm and shared, with 10% steal and a tick of 16 ms:

| Setting | p50 | p99 | Sync workers' wait, in cores |
|---|---|---|---|
| Default | 34, 28, 23, 29 | 185, 70, 81, 103 | 0.59 |
| A slice of 0.1 ms for the sync worker; `SCHED_BATCH` and 20 ms for compilers and checkpoints | 27, 29, 25, 39 | 78, 125, 111, 125 | 0.43 |
| That sync worker, 1 ms for the loop, and nice 19 for the others | 32, 30, 36, 36 | 102, 93, 82, 176 | 0.46 |

**Wrong guess: that short slices would remove the waits.** The sync worker's fall by a quarter, and latency does not follow. With short slices for the loops, the tunnel waits longer instead. Neither was built.

From cold, priorities do matter. Quiet, with 10% steal, the new tick and three runs, before the brokers lowered their optimizing compiler's priority themselves:

| Setting | Seconds 3 to 13: p50 | p99 | Seconds 29 to 39: p99 |
|---|---|---|---|
| Default | 230, 212, 134 | 733, 475, 557 | 99, 84, 504 |
| C2 at nice 10 | 184, 145, 89 | 463, 498, 352 | 125, 124, 114 |
| C2 at nice 19, checkpoints at 10 | 192, 118, 86 | 618, 340, 270 | 254, 110, 128 |
| C2 in `SCHED_IDLE` | 95, 84, 76 | 909, 285, 214 | 283, 253, 185 |
| That for checkpoints too, and the short slice for syncs | 94, 77, 76 | 852, 239, 268 | 184, 352, 93 |
| One session for all six brokers, C2 at nice 10, checkpoints at 5 | 92, 72, 70 | 381, 206, 342 | 80, 86, 172 |

Checkpoints keep their priority: in `SCHED_IDLE`, the step between those two had a p99 of 3,047, 664 and 1,425, against at most 643 by default. A priority acts across sessions too, because the kernel divides a session's weight among cores by their load.

**One session for a machine's brokers is the best remaining lead.** It also gives the tunnel as much weight as all brokers together, and that was not separated. It was not built: a restarted broker cannot join a session, and one session per node
[protects them from a client](broker-failover.md) with hundreds of threads.

## The buffer accounting

It costs nothing measurable. Side by side on the same shared cores, at 15,000 records/s each, 0.8.0's loops took 0.62, 0.72 and 0.69 cores, and those of e7f45f4b 0.60, 0.69 and 0.69.
`bench bulk` on tmpfs and five shared cores took 8.8, 11.4 and 9.2 CPU-seconds per GB with 0.8.0, and 8.0, 10.2 and 10.1 with bb5dd0e4, alternately. The rates were 500, 398 and 475 MB/s against 536, 427 and 350.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The thread switches are still there | A sync on the loop would stall it with the disk. Submitting it through io_uring, or acknowledging from the sync worker, was not tried |
| The loop's profile is flat | Of a broker's samples, Produce requests take 14%, followers' appends 11%, acknowledgements 5%, Fetch responses 4% and socket calls 7%. No method stands out, and it allocates 16 MB/s with no site above 5% |
| A write waits for the slowest of its leader's peers | With 10% steal the median p99 stayed near 90 to 100 for every tick from 8 to 32 ms |
