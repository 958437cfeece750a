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
