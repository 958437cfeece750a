# Socket I/O: threads, buffers and io_uring

## Problem

One broker with 1 kB records and two groups peaked at about 200 MB/s on one core and 445 on four. Its loop was saturated. In a
profile, 37% of the loop was socket system calls, and a quarter went to zeroing new buffers and faulting them in.

All runs were on 8-core VMs, with the broker pinned to one or four cores and the load generator to the other four.
[The measurements of 0.1.0](measurements-of-0.1.md#data-path) have the resulting peaks.

## One event loop or several

**Partitions sharded over several loops were not built.** A Produce request, a fetch session and a replication frame each span many
partitions, so each would cross threads, and a wake-up costs about 20 µs where appending a small batch costs 3 to 5. At the design
load one loop is a third busy. It remains the only design that scales small batches, whose cost is in the loop itself.

**Built: sockets move to other loops while the broker's loop is saturated** (d19f44a). Above 75% of a core, each connection moves at
its next read, and below 20% it moves back. The measure is thread CPU time, not wall time, so a machine that is merely short of CPU does not
add hand-offs. Handlers stay on one thread, and the simulator is unaffected. `num.network.threads=0` is the single loop.

| Peak MB/s on 4 cores, single runs | One loop | With network threads |
|---|---|---|
| 10 groups | 143 | 255 |
| 2 groups, twice | 489, 457 | 488, 378 |

**Wrong guess: that this alone would give three times one core.** With two groups the limit moved to the checkpoint worker, which then
waited for each of its writes. Since it overlaps them, no thread is saturated at the peak, which suggests the disk: it takes each
byte twice, and wrote 1.5 GB/s in a sequential test. A run on tmpfs was slower still, as the first touch of memory is slow in these VMs.

The TLS, memory-limit, failover and fault-tester system tests also passed with a build that moved a socket on every tenth read.

**Measured instead of sharded loops: four broker processes on the same four cores.** Each has its own loop, WAL and connections, so no request crosses
threads. That is about the best that sharding could do. Peak MB/s at commit 722d9ea:

| | One broker, 1 core | One broker, 4 cores | Four brokers, 4 cores |
|---|---|---|---|
| 2 groups | 212, 267, 263 | 533, 557, 513 | 704, 701 |
| 10 groups | 83, 96, 98 | 286, 272, 271 | 304, 338 |

So sharding could gain a third with 2 groups, and would still miss three times one core. Four more runs with four brokers gave no result. The one
that was inspected had filled the disk.

**Syncing a large frame while its rest is encoded** (6b248e8) peaked at 525, 700 and 604 MB/s, against 565, 569 and 606. The host took 18% of the CPU in
the first of those runs, so a gain in the peak is not proven. In the other two pairs, which also differ by 90170a1, produce p50 at 400 MB/s fell from 44 and 52 ms
to 34 and 43. WAL files of 64 MiB gave 644 and 669 MB/s.

## Decompression

One worker checked all large compressed batches. Up to four do now (d51bcba). A client that resent one gzip batch of 250 kB reached
417, 365 and 372 MB/s of uncompressed data on four cores, against 111, 124 and 123 with one worker, and 88, 75 and 82 on one core.
Stock producers could not show this, because they compress more slowly than a broker decompresses.

## Buffers

Netty's arena frees a chunk once it is empty, and does not pool what exceeds a chunk. Larger chunks would cost every idle loop that
much memory. `RecyclingAllocator` (32340ed) keeps a stack per power of two, at most 64 MiB per loop, and frees what stays unused
for a few seconds. A frame also gets the size of its predecessor at once, instead of growing by doubling. Three alternating runs at
300 MB/s, without network threads:

| | Loop cores | Produce p99, ms |
|---|---|---|
| Parent | 0.99, 0.93, 0.92 | 1,172, 404, 281 |
| Recycling | 0.84, 0.86, 0.83 | 102, 119, 89 |

Copying a large frame out of its 32 KiB reads is 2% of a broker's CPU on `dense`, and growing output buffers 1%. Both remain.

## epoll or io_uring

Netty's io_uring transport was added in 48dbb91 and removed in 968cd03. Six brokers at the standard load per broker, lean driver, three
alternating runs:

| | Broker cores | Produce p99, ms |
|---|---|---|
| epoll | 2.68, 2.55, 2.69 | 26, 25, 26 |
| io_uring | 2.80, 2.41, 2.65 | 28, 23, 25 |

[A C program](aligned-ticks.md#the-floor) agrees. The cost of a message is TCP processing and the wake-up of its receiver, and
batching system calls removes neither.
