# The benchmark's design

**Problem.** Failover and CPU figures need one tool that works from 3 brokers to 400, runs Apache Kafka under the same
load, and cannot report a speed for a run that lost a record.

## Decisions

- **Counters instead of a history.** The fault tester keeps every event, which is impossible at 2 million records/s.
  Sequence numbers per producer and partition reduce the check to one counter per group. The same counters tell when the
  records sent before some instant are complete, so a fault ends on that condition instead of a fixed sleep. The price:
  logs are read once, so a record that changes after every group has read it is noticed only if the log got shorter.
- **Shards own topics.** If every shard wrote every topic, the final check would need an exchange of counters, and
  end-to-end latency would need synchronized clocks. The price: skew applies within a shard, so N shards have N
  moderately hot partitions instead of one very hot one. The drivers split a shard's topics in the same way.
- **"Writable" is probed on every affected partition.** Resending 500 records every millisecond would disturb the
  failover. The probe polls one topic's metadata on each surviving replica, and writes once when the leader has changed.
  It therefore includes one Metadata round trip.
- **Signals go through kill(2).** Starting a shell would put its start-up time inside the measurement.
- **The lean producer keeps one batch per partition in flight,** which makes retries trivial. One producer then moves at
  most `batchBytes` per partition and round trip, so `dense` uses stock clients only.

## Measured

One run each, on a 32-core machine that other work kept 58% to 95% busy. These show the tool's cost, not Quorumlog's.

The lean producer's CPU at 100,000 records/s of 100 bytes, uniform over 9,950 partitions, 4 producers, 3 brokers, one
event loop, no groups. Nearly every batch has one record.

| The generator's collector | Lean cores | Records per CPU-second | RSS |
|---|---|---|---|
| ZGC (chosen, for its short pauses) | 0.52 | 194,000 | 3.0 GiB |
| ZGC, soft limit of 1 GiB | 0.56 | 180,000 | 1.2 GiB |
| G1 with huge pages | 0.50 | 198,000 | 0.9 GiB |

The aim was several hundred thousand. The guess that ZGC's barriers and page faults were the cause was wrong: the
collector makes no clear difference. The profile is flat, with the most samples where a partition's state is first
touched, which suggests cache misses. With 400 brokers a request holds fewer batches, so expect a lower figure. The lean
consumers' cost was not measured separately.

## Found on the way

- On an overloaded machine, a broker was fenced during topic creation and its failback fell into the run. The run now
  waits for full ISRs and preferred leaders first, and reports how busy the machine was.
- With the default `request.timeout.ms`, the stall of a paused broker equals the pause (2,050 ms for 2 s). With 500 ms
  it was 540 ms.

## Details of the method in 0.9.0

**The generator's heap.** On a virtual machine, page faults add hundreds of milliseconds to stock clients' latency, unless you set
`-XX:+UseG1GC -Xms4g -Xmx4g -Xmn1g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`. Keep both sizes equal: a growing heap is
touched within a pause, which can last over a second.

**Expired records.** With `topicConfig.retention.bytes`, a group may lag until its records are deleted. They count as `expired`, and fail the run if
they lie above the log's start offset, if the producers' sequences skip more records than the offsets do, or if fewer records remain than that setting keeps. The last bound assumes one record per batch, so a retention that deletes small records
somewhat too early is reported only as `OVERLOADED`.

**The record check.** A value carries a checksum and its producer's sequence number in the partition. One counter per producer,
partition and group shows any gap or duplicate, so memory does not grow with the run.

**The probe of `writable`.** It offers one record without a value to every surviving replica, on open connections, every 4 ms or 2.5% of the time so far. After 100 ms, and then at intervals that double up to 1 s, a new client also tries the remaining partitions.

**The lean driver.** The lean driver speaks the protocol on Netty: idempotent producers that follow leader hints,
and classic groups that join, fetch with sessions and commit. It keeps one batch per partition in flight, where a stock
producer keeps five, so it sends fewer and larger batches to a busy partition, of up to five times `batchBytes`.

**Simulated brokers.** `--simulated-brokers` run a real broker's controller session over real connections, in three racks, and share one image. They report peers and load, vote as witnesses, and propose
shrinks, releases, confirmations and expansions. They hold no data, and a restarted one catches up within 3 s.

**The presets' shards.** `eighth` with 4 [shards](../docs/development/benchmark.md#several-machines) has the records per connection of `full` with 32 and of `large` with 80. `eighth-mixed` takes 3 shards and three steps, as in
`--rate 250000,250000,250000`.

**Timing on several machines.** Probes start 20 ms after the fault, and `fullIsr` polls every 200 ms.

**The phase of a scheduled fault.** A signal comes 0 to 99 ms after its second, so that faults meet all phases of the heartbeats.

**The result file.** `result.json` has every fault, the violations' counts by kind, and the partition of the slowest stock write of each 100 ms. Elections, and Kafka's fencings, are polled every 100 ms.

**`bench bulk`.** Each of the `producers` keeps one request of up to 1 MiB in flight to every broker, with prebuilt batches and without idempotence.
Groups check each batch's offsets and checksum.

**`bench stress`.** A task with little CPU time waited for a core or for the garbage collector.

**`bench apis`.** `other client max` is the highest latency of the ApiVersions requests that
are sent to all brokers meanwhile, so it shows for how long a call occupies a broker.

**`bin/bench-noisy`.** It pauses a random node for 200 ms every 700 ms, and adds
a busy loop per CPU, 50 ms to every sync (through a preloaded library) and 1% packet
loss (through nftables, in a private network namespace). The line `whole run` must report no election, fencing or changed leader epoch. It appears at the end, and the start alone can take two minutes.
