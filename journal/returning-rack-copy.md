# What a returning rack's copy costs

**Problem.** On 400 brokers, a rack that had been down for 40 s served after 8 to 13 s, and was in all ISRs after 36 to 47 s. Each broker lacks about 750,000 batches of one record, 200 MB in 1,500 partitions,
and has 0.6 cores for a cold JVM.

## Where the time went

The small reproduction has six brokers with 30,000 records/s. After the outage, the two restarted brokers share one core and the four others two:

    bin/quorumlog bench -w standard --with controllers=1,brokers=6,topics=60,leanShare=0.97,warmupSeconds=10,producers=2 \
      --duration 5 --rate 30000 --faults kill-rack --repeat 1 --outage-ms 40000

The receivers' core was saturated from their start until after the failback. A run of 400 brokers had the same shares, on machines that were 1% idle.

| CPU time of one receiver | Here, s in the 20 s of the copy | On 400 brokers, cores of 84 during the copy |
|---|---|---|
| Event loop | 3.2 | 17.8 |
| Checkpoints and the cleaner | 2.7 | 15.5 |
| C2; C1 | 1.3; 0.8 | 17.9; 4.7 |
| WAL syncs | 0.6 | 3.5 |

So a copied batch cost about 6 µs without the compilers, in code that C2 had not reached. The loop gave each batch a WAL entry, an index entry and an update of its producer's history. The checkpoint worker then
repeated the last two and moved the batch, in a checkpoint every 2 s. A sender spent about 0.5 s in all.

**The limit** is a checksum and three copies of 200 MB, about 0.2 s of CPU time, and the disk: 1.2 GB per machine, or 3.5 s at 350 MB/s.

## Options

Each row is one run on a shared machine whose load average was 40 to 200, so differences below 2 s are noise. The first three ran under a profiler.

| Option | From serving to full ISRs, s | Outcome |
|---|---|---|
| 0.8.0 | 19.8 | |
| A state snapshot before every backlog of 16 KiB, so that it is stored in [blocks](rebuild.md#old-data-and-the-wal) | 18.0 | Not kept. The snapshots of a link go one at a time, read the leader's producer files, and cover nothing that is appended during the copy. The follower also gives up its own producer state until it has caught up |
| Blocks, followed by the last five batches of each of their producers (`CommittedRun`) | 13.0 | Taken. The follower derives that from the chunk, so it works with any leader, and its state is exact at every offset |
| That, and blocks start a checkpoint only at the urgent size; fewer header reads; the initial window for a short backlog | 10.4 | Taken. These three were not timed apart |
| That, with [less compilation after a start](cold-start.md) | 7.3 | The reference for the next two rows |
| The AOT cache's training run has backlogs that form runs | 8.2 | Not kept |
| At most four reader threads for catch-up, which then share their wake-ups | 8.5, beside system tests | Not kept. A sender's readers used 0.32 s, against 0.31 to 0.35 |

A run needs no new format. Replay has always applied a `BLOCK` and a `SNAPSHOT_CHUNK` of producers whatever the snapshot's phase, and joins parts of a history as it does those of a producer file.
Release 0.8.0 replayed such a WAL after a kill, with 432 blocks and no checkpoint, and then led its partitions under idempotent producers without a failed send.
Transactional batches, gaps, uncommitted batches and those above 4 KiB end a run.

**Wrong guess: that the pace was the cause.** A window that only keeps the copy at twice the growth would end an outage of 40 s after another 40, which matches the full-size figure. But the receivers had no idle time. The minimum of 256 KiB per
round trip of 100 to 200 ms would limit the cheaper copy to 10 to 20 MB/s from eight leaders, by calculation, so a backlog of up to 128 MiB keeps its 1 MiB while the peer warms up. Longer copies and moves are paced as before.

### On a quiet machine

78765f03 and e8642e39, which has only the two taken rows, ran alternately on 32 quiet cores. The outage was 25 s, the restarted brokers shared one core, and all other processes had eight.

| Three runs each | Before | After |
|---|---|---|
| From serving to full ISRs, s | 12.6, 8.0, 7.6 | 5.3, 6.2, 6.8 |
| Stall at the return, ms | 313, 186, 206 | 300, 299, 298 |

So the gain is 22% in the median here, and less than with the longer outage and the starved senders above. **The stall is not better, and its median is 93 ms worse.** That was not traced. The failback now begins about 2 s earlier, on colder code.

## The stall

**On 400 brokers most of a return's stall is not the return's.** These are each generator's longest write in 2 s, in one run before these changes, on machines with 12% steal.

| Seconds after the restart | Median generator | Worst generator |
|---|---|---|
| The last 8 of the outage | 170 to 297 | 1,206 to 2,724 |
| 0 to 18, until the copy is under way | 197 to 370 | 795 to 2,889 |
| 18 to 32, the copy and the ISR entries | 386 to 458 | 805 to 1,272 |
| 32 to 56, the failback | 229 to 404 | 410 to 2,039 |

The survivors lead half as many partitions again, and their worst writes were as long before the return as during it. The copy adds about 200 ms to the median. In the small reproduction the stall at the return was 1,279 ms on 0.8.0,
492 and 341 with runs, and 242 and 245 with less compilation too. It mostly came with the largest failback steps or the ISR entries, while the receivers' core was saturated. `PeerWarmup` and `Failback` are unchanged.

### A rolling restart

Six brokers with 24,000 records/s, each rack's two on one core, restarted with `--parallelism 1`. A stall of 5.9 s reproduced in the first run. The command went on as soon as a broker was in its ISRs. That broker had no leadership yet, so as the least
loaded candidate it got 422 of the next broker's 682 at once, 9 s after its own start. `Failback` took those for a sign of capacity, and added 358 within 2 s. Its loop had a sixth of a core.

The command now waits, for at most 20 s, until a batch leads its partitions again. That also keeps a machine's next JVM start apart from its last failback.

| One run each | Longest write of the stock; lean producers, ms | Duration, s |
|---|---|---|
| Without the wait | 5,898; 7,045 | 66 |
| The same, with less compilation | 2,294; 5,210 | 53 |
| With both, on a later build | 414; 1,434 | 98 |

The longest writes now follow a broker's stop. The 7.8 s of the upgrade of 400 brokers were not traced, so this may not be their only cause: there, each rack waited for its leaderships before the next began.

## What stands in the way

- A receiver still needs about 3.5 CPU-seconds for the copy: 1.5 on the loop, 1.2 in the compilers, 0.4 for one checkpoint and 0.3 for syncs. About half of the loop's part is six passes over the batch headers, through Netty's accessors in unoptimized code. One pass into arrays was not built.
- The last partitions join about 1 s after their copy: `PeerWarmup` observes the peer, and expansions are 350 ms apart.
- A crash within seconds of another broker's return still gives that broker most of the leaderships, because elections prefer the least loaded candidate.
