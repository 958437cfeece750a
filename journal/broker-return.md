# A broker's return under the keyed load

**Problem.** On 48 brokers at ed4417fe, a broker that restarted after 10 s was in every ISR after more than 16 s. A graceful restart stalled producers for up to 5.7 s
at its return. After a power loss of all machines, partitions were writable after 15 to 25 s, and one generator's consumers fell behind for 90 s.

The runs here used half of the eighth layout: 24 brokers on four machines of 4 cores, with 125,000 keyed records/s. Set A had controllers with one core and no AOT cache.
Set B had one much slower broker machine. Warm, the busiest machine was 70 to 85% busy, and the load of the hosts drifted, so only variants within one run compare well. The power loss
was emulated: all nodes were killed, their shared memory and cached files were dropped, and `cluster start` ran 5 s later.

## The wrong guess: that reading a backlog costs too much CPU

In a profile of the 50 s after a power loss, one machine spent 86 CPU-seconds in the two compilers, 34 in the six event loops and **1.4 in reading from disk**.
On one machine, replaying `quarter` from its start cost the brokers 1.1 to 1.5 µs per record, and 4.3 in the first pass. On the separate machines a current record costs about 50, its write included.

What a backlog did cost was round trips, each of which waits for a core on a saturated machine:

| Fault | Change |
|---|---|
| A Fetch read its partitions one at a time, because each read claimed the whole 960 KiB. Catch-up read four at a time | A read claims twice its estimated size. The reads of one iteration reach the worker as one task (`BatchingWorker`) |
| Adjacent sparse partitions took one device read per page | A miss reads up to 16 pages. The first version read cached pages again, which `SparseReplayTest` caught |
| The cache held 5 s and a checkpoint came every 8 to 10, so the batches between cost a system call each | `log.cache.retention.ms` is 60 s. A busy broker now fills its 64 MiB |

The new tests in `FetchTest` and `SparseReplayTest` failed before. The three changes were measured only together: the first pass of the replay cost 2.7 µs per record and later ones 1.4 to 1.5,
so there is no clear gain in CPU. Before them, a power loss on set A left the lean consumers 59 s behind where the producers were 42 s behind. After them and the changes below, consumers kept pace with
the producers through eight power losses on set B (in four of them only one generator was examined). The fall for 90 s was not reproduced on either build, and the mixed workload was not run again.

## The compilers

A restarted broker used 12 CPU-seconds for compilation in its first 15 s, and 6 for its work. With `-XX:+AOTCompileEagerly` thousands of methods are queued at start-up. The JVM scans that queue for
each task (1.9 s in `select_task`), and the catch-up stayed in the interpreter behind it. The logs suggest the same cause for the 5.7 s stall: the machine was starting its second broker in 20 s, which took 10 s, while the first
received its leaderships.

| Options, two graceful restarts each in one run on set A | Serves clients, s | In every ISR, s |
|---|---|---|
| Eager compilation and `ClassPreloader` | 4.3, not logged | 6.5, 6.5 |
| The same with both compilers at nice 10 | 5.1, 3.0 | 9.2, 5.9 |
| Neither | 3.2, 1.7 | 6.5, 3.3 |
| Neither, with both compilers at nice 5; at nice 10 | 3.2, 2.2; 2.6, 3.3 | 5.6, 4.4; 4.1, 5.6 |

Brokers no longer compile eagerly, and keep the preloader. What that costs a peer's first failover was not measured. After a power loss on set A, all WALs were replayed after 5.3 s instead of 7.9.
That build also decodes only one of two identical checkpoint copies.

| Power losses in one run on set B | Last election, s | Last leader reconciled, s | Producers caught up, s |
|---|---|---|---|
| C2 at the node's priority, twice | 14.0, 14.0 | 21.0, 23.8 | 51, 45 |
| C2 alone at nice 10; at nice 5 (taken, `CompilerPriority`) | 13.1; 10.9 | 18.1; 17.5 | 36; 42 |
| Another run: nice 5, twice | 9.8, 13.9 | 15.7, 19.5 | 33, 48 |
| Alternating with it: nice 5 and `-XX:NewSize=32m -Xms192m`, twice | 9.0, 8.9 | 15.5, 22.3 | 33, 30 |

The larger heap looks better, but a fixed young generation once caused [fencings during a large topic creation](saturated-machines.md#thousands-of-partitions), and that was not tested again. So it is not the default.
**The target of 10 s is missed.** The launcher and the JVMs take 2 to 3 s, and the slowest machine stays saturated by interpretation and compilation for another 30 s.

## ISR entry

`PeerWarmup` judged the latency in consecutive windows of 350 ms. The busy partitions then missed the first proposal, because the slowest follower reaches a moving high watermark only once that waits for it, and
waited 350 ms for the next. The latency is now a decaying sum that each run of the monitor judges, and high watermarks wait for one round trip before the proposal. In the traced return, each leader sent one proposal
and all four came within 70 ms; before, the last came 400 to 700 ms after the first. The first version admitted a slow follower as soon as its backlog ended, which two existing tests caught.

## The stall at the return

In 16 restarts, the longest stall came during the failback each time, and began with its first step. The lean driver stalled as long as the Java producer, so the cause was the broker: it interpreted its first requests.

| Failback, four graceful restarts each, in rotation on set A | Stall at the return, ms |
|---|---|
| First step of 128 | 937, 1,038, 781, 570 |
| Steps of 8, 24, 96, then 128 | 671, 982, 351, 257 |
| The same, 1 s apart instead of 0.5 | 401, 692, 367, 281 |
| First step of 128, after a delay of 6 s instead of 1 | 506, 423, 1,910, 278 |

Both a small start and time help, so steps now start at 4 and double. That needs no timer, and makes a failback 3 s longer.

**Wrong guess: that the Java producer's pipeline makes the stall of a graceful stop.** It has five requests in flight at the first refusal, and retries them one per round trip. Commit 42c80110 gave it a throttle time (KIP-219)
of one round trip during a handover, to let the pipeline empty. In 16 alternating restarts, the median stall at the stop was 261 ms with it and 190 without, and at the return 942 and 670. Commit 742c88f6 removed it.

## Result

Each set ran six graceful restarts and four kills with an outage of 10 s, at about 3960b0e5. Every record was delivered. The table has the median and the worst, in milliseconds.
The earlier build was not alternated with it: its five faults on set A, an hour before, took 9,800 to over 17,000 to full ISRs, and stalled for up to 6,291 at a return.

| | Target | Set A | Set B |
|---|---|---|---|
| After 10 s: in every ISR | 5,000 | 7,845 (10,234) | 6,080 (8,358) |
| After 10 s: stall at the return | 250 | 367 (418) | 256 (381) |
| Graceful restart: in every ISR | | 3,935 (6,920) | 3,835 (6,704) |
| Graceful restart: stall at the stop | 150 | 326 (602) | 306 (498) |
| Graceful restart: stall at the return | 150 | 305 (772) | 357 (513) |

All targets are still missed. Without a fault, the longest latency in 8 s was 110 and 167. A rack's return and the restart on one machine were not measured again.

## Failback planning

Each round of the controller visited every displaced partition, and listed the replicas of each of their brokers, even when nothing could move. `FailbackCandidates` now indexes both by broker. A round visits at most five times what
it moves, and an entry has at most 8,192 changes instead of 100,000. `FailbackTest` counts the lookups; the task was not timed at 200,000 partitions. A broker waits for its leaderships while more than a few of its replicas lag, instead of for at most five minutes.
