# Paced client input, and scattered producers

## Problem

200 producers that each write to all of 48 brokers had a p99 of 4 to 11 s, and nobody knew why. Each of their connections carries 26 records a second, so nearly every record is a request.

## Where the tail comes from

A cold cluster of 24 brokers, four on each three of 32 AMD EPYC cores, got 125,000 records/s from 198 producers (`eighth-scattered` with `zipfExponent=0.9`, which keeps the hottest partition's rate). One run of 51128085:

| Seconds since the load began | 1-26 | 29-54 | 57-82 | 85-110 |
|---|---|---|---|---|
| Stock produce p50; p99, ms | 167; 2,130 | 40; 143 | 39; 141 | 34; 100 |
| Cores of all nodes | 16.8 | 12.0 | 12.3 | 11.4 |

**Wrong guess: that appends waited for checkpoints**, because 300,000 producer histories grow faster than `GrowthLimit` allows. No request spent a second inside a broker, and no producer was looked up on disk.
The event `broker.produce_waited_for_storage` now counts such waits.

The requests wait in the sockets. With four brokers on two busy cores, the optimizing compiler took a third of a broker's CPU time after 40 s, and the loop half. Until its code is compiled, a record costs the loop more than
its share of a core, so the backlog grows, and the compiler is short of CPU time for the same reason. There the p99 was 1,966, 922 and 293 ms in three steps of 20 s. On slower machines that phase outlasts the benchmark's warm-up of a minute.

The median has another cause. A producer batches only when its five requests are in flight, which at 26 records a second takes a latency of 190 ms. A saturated broker therefore settles just above that.
A throttle time of 50 ms would save under a third of the requests (computed), and [was slower](messages-per-record.md#a-tick-that-follows-the-acknowledgements).

## Design

A connection used to leave the epoll set after each small request, until just before the next tick. That cost two `epoll_ctl` calls per request, 6 to 10% of the loop with Netty's part.
It saved no wake-up on a connection with less than one request per tick.

Such a connection's input is now in a second epoll set, which the loop polls every 4 ms and just before each tick, and never waits on. A large request, an incomplete frame or the end of the tick moves it back.
The 4 ms bound the delay of a Metadata request in a failover, which used to wait for up to a whole tick on a busy connection.

| Not built | Why |
|---|---|
| A second Netty loop on the same thread | Closes and writes would wait for the poll too, and each move is several tasks |
| Sleeping for 1 ms after each iteration | It delays every hop between nodes |

## Measurements

The same scattered run with paced input had a stock p99 of 483, 189, 101 and 96 ms, and its loops took 7.10 cores instead of 7.88. That is one run each, and the host took more time from the first.

Clusters of four brokers then ran side by side on the same eight cores of a busy machine, with 20,000 records/s, mostly lean clients and the full tick. Each pair is one run of 30 or 40 s after a minute's warm-up.

| Build | Brokers' cores | Loops | Requests per record | End-to-end p50, ms |
|---|---|---|---|---|
| Before | 1.06 | 0.60 | 0.275 | 34 |
| Polled once per tick | 1.00 | 0.57 | 0.268 | 33 |
| Polled every 4 ms | 0.99 | 0.57 | 0.231 | 38 |
| fe1d4cc6 | 0.86 | 0.52 | 0.364 | 29 |
| f01dd36c, beside it | 0.83 | 0.49 | 0.299 | 34 |

A Fetch that is read earlier joins the next run of `FetchScheduler`, which then skips ticks more often. That probably explains the fewer requests and the later deliveries.
Both paced rows include a second fix: `getCpuNanos` looked up the JVM's thread bean at each call, which was 2% of a busy loop and 18% of an idle one.

## What remains of the CPU time

At an equal tick, 0.6.0 had cost 1.11 cores beside 1.02 for fe1d4cc6 in such a pair, and that difference is gone. A record takes 42 µs here, and the loop's profile is flat: sends 14%, polls and reads 15%, Kafka's decoders 3%, and no other
method above 2.5%. Most of the rest is first accesses to the state of a partition.

At 104 records/s per broker, a fiftieth of the design's rate, a record takes 1,230 µs: the loop 630, syncs 290 and the compilers 240. It needs 2.3 syncs and 2.8 requests, because nothing else arrives that could share them.
Two cores for 48 such brokers would allow 400 µs, of which the syncs alone take three quarters. Only a tick of about 100 ms could meet that, so it was not pursued.
