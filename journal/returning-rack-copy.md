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

Each row is one run on a shared machine whose load average was 40 to 60, so differences below 2 s are noise. The first three ran under a profiler.

| Option | From serving to full ISRs, s | Outcome |
|---|---|---|
| 0.8.0 | 19.8 | |
| A state snapshot before every backlog of 16 KiB, so that it is stored in [blocks](rebuild.md#old-data-and-the-wal) | 18.0 | Not kept. The snapshots of a link go one at a time, read the leader's producer files, and cover nothing that is appended during the copy. The follower also gives up its own producer state until it has caught up |
| Blocks, followed by the last five batches of each of their producers (`CommittedRun`) | 13.0 | Taken. The follower derives that from the chunk, so it works with any leader, and its state is exact at every offset |
| That, and blocks start a checkpoint only at the urgent size; fewer header reads; the initial window for a short backlog | 10.4 | Taken. These three were not timed apart |

A run needs no new format. Replay has always applied a `BLOCK` and a `SNAPSHOT_CHUNK` of producers whatever the snapshot's phase, and joins parts of a history as it does those of a producer file.
Transactional batches, gaps, uncommitted batches and those above 4 KiB end a run.

**Wrong guess: that the pace was the cause.** A window that only keeps the copy at twice the growth would end an outage of 40 s after another 40, which matches the full-size figure. But the receivers had no idle time. The minimum of 256 KiB per
round trip of 100 to 200 ms would limit the cheaper copy to 10 to 20 MB/s from eight leaders, by calculation, so a backlog of up to 128 MiB keeps its 1 MiB while the peer warms up. Longer copies and moves are paced as before.
