# Replaying a backlog

**Problem.** One thread read for all consumers, within 2 MiB. Each group read the device again, the device was idle while a response was sent, and the event loop wrote every byte to the sockets.

## Design

| Part | Choice | Rejected without building it |
|---|---|---|
| Cache | Verified batches by partition and offset, on the event loop. A hit needs no lock, hand-off or checksum | File-aligned chunks would load other partitions' blocks, and each hit would search the index on a worker |
| Read-ahead | The next two responses: first the partitions that this one left out | The next chunk of every partition is 100 MB for a consumer of 100 partitions |
| Sockets | A connection with responses from 512 KiB moves to a network thread | |
| Writes | `ReadConcurrency` halves the concurrent reads while syncs beside them exceed 1.5 times the others plus 0.5 ms | A fixed rate fits only one device |

## Measurements

One broker with one replica on 32 quiet AMD EPYC cores, shared with the clients. 6 GB in 100 partitions, 64 KiB batches, page cache evicted, and at most 2 s per replay. The driver parses only batch
headers, and is not in this repository. Kafka 4.4 had eight network threads and automatic socket buffers, and does not sync. Cells have the median of three alternating runs, and the worst in parentheses.
The variants ran on a restarted broker.

| MB/s | One consumer | Eight of one group | Eight groups |
|---|---|---|---|
| Before (b5d6cfc7) | 518 (504) | 739 (675) | 711 (562) |
| Now | 1,366 (1,327) | 2,125 (2,019) | 7,418 (6,847) |
| Without cache and read-ahead (`log.read.cache.bytes=0`) | 827 (810) | 1,772 (1,745) | 1,985 (1,825) |
| Without network threads (`num.network.threads=0`) | 1,308 (1,274) | 1,729 (1,489) | 1,733 (1,655) |
| Kafka | 1,985 (1,290) | 3,975 (3,781) | 13,767 (13,410) |

| Produce p99 at 5 MB/s in ms, over 2 s | Alone | Beside eight consumers | Beside eight groups | Those replays, MB/s |
|---|---|---|---|---|
| Before | 4.8 (4.8) | 5.6 (5.8) | 5.9 (6.1) | 826; 715 |
| Now | 4.7 (4.8) | 7.3 (7.6) | 8.8 (9.2) | 1,361; 5,237 |
| Without `ReadConcurrency` | 5.4 (6.0) | 9.5 (10.8) | 14.0 (74.2) | 2,179; 5,950 |
| Kafka | 3.4 (3.5) | 383 (631) | 664 (811) | 3,605; 11,533 |

The broker's peak resident memory rose from 279 to 746 MiB. With `-XX:MaxRAM=512m` it was 325 MiB beside 100 groups, in one run on a busy machine.

Not timed apart: verifying blocks in the read buffer (that copy was 18% of the readers' profile), and the limit of 4 MiB on a request's running reads.

## The target is missed

The aim was at least Kafka's rate, and the result is 0.53 to 0.69 of it. Kafka shows that the device is not the limit. Eight consumers cost 1.26 CPU-seconds per GB against Kafka's 0.64.

In a profile, the largest costs were the kernel's copy and page allocation for socket writes, and the readers' copies. Kafka has neither, because it uses `sendfile`. Why eight readers
reach only 2.1 GB/s on idle cores was not diagnosed. Untried: several device reads in flight per thread, reading straight into the response's buffer, and longer runs that exclude compilation.

## Longer runs, and batches that are written once

`bench replay` now repeats whole replays of 6 GB after a warm-up, and its clients verify each checksum. All figures are single runs of at least 3 s per cell, on one machine of 32 AMD EPYC cores. Kafka 4.4 had eight network threads and an automatic send buffer.

| MB/s (broker CPU-s/GB) | One consumer | Eight of one group | Eight groups | Produce p99 in ms: alone; beside those two |
|---|---|---|---|---|
| Before | 1,345 (1.09) | 2,551 (1.00) | 5,161 (0.88) | 3.1; 6.5; 9.2 |
| [Written once](large-batches.md), with whole reads and two responses of read-ahead | 1,278 (1.87) | 1,529 (1.65) | 5,893 (0.87) | 4.1; 5.6; 25.3 |
| That with 32 readers instead of 8: the default now | 1,415 (1.80) | 2,136 (1.76) | 6,619 (0.85) | 6.3; 5.8; 7.0 |
| That with segments that a checkpoint has sorted | 1,450 (1.22) | 2,909 (1.20) | 7,241 (0.83) | 3.9; 5.7; 8.4 |
| Kafka | 1,815 (0.47) | 4,091 (0.59) | 10,840 (0.43) | 8.3; 1,417; 469 |

Writing a batch once leaves a partition's batches of 64 KiB scattered over the segment, so each is a device read. A read that the end of a response had shortened also left each group at other offsets, so groups did not find each other's running reads.
Whole reads and the longer read-ahead were not timed apart.

**Eight consumers are at the limit of direct reads.** A C program read random ranges of a file on the same machine:

| MB/s by concurrent reads | 1 | 4 | 16 | 32 |
|---|---|---|---|---|
| 64 KiB | 656 | 1,438 | 2,598 | 2,510 |
| 256 KiB | 1,839 | 2,912 | 2,712 | 2,366 |
| 1 MiB | 2,545 | 2,375 | 2,073 | 2,160 |

Huge pages changed that by -1 to 40%. This virtual disk serves the kernel's sequential read-ahead faster: on a busy machine, `dd` got 2,170 to 2,280 MB/s with it and 1,590 to 1,880 without.
Only a file per partition can use that read-ahead.

**One connection is limited by its send.** Over half of a network thread's time is the kernel's copy and the clearing of its pages, and the client verifies a response before it asks for the next.

| Option | Result |
|---|---|
| Writes of 1 MiB, no `TCP_NOTSENT_LOWAT`, or huge pages | 2,210 to 2,610 MB/s in a C program on a busy machine, against 2,370 to 2,450 |
| `vmsplice` and `splice`, in that program | The same rate. The sender's 0.21 CPU-s/GB fell to 0.07, the receiver's rose to 0.34, and replacing the pages, which nothing reports as sent, costs 0.14 to 0.46 |
| `sendfile` from segments | Not built. It sends unverified bytes, and obsolete segments are overwritten in place |
| A cache of file-aligned chunks for unsorted segments | Not built. It could regain the fourth row, but needs about 100 MB per consumer of 100 partitions, and reads 16 times too much when that is missing |

So the replay has 0.52 to 0.78 of Kafka's rate and misses its target. The produce p99 beside it stays under 10 ms, where Kafka's rises to hundreds of milliseconds.

## Where a replay waits

These are single runs of 3 to 6 GB on [machines A to D](large-batches.md#looking-for-the-limit-at-15-gbs), of which C and D were contended. The client also timed its wait for a response's first byte, and the transfer.
On A and B the last 512 MiB were still in the broker's cache, which `bench replay` now prevents.

| MB/s | Machine | One consumer | Eight of one group (CPU-s/GB) | Eight groups | Their wait; transfer, s/GB |
|---|---|---|---|---|---|
| Before, two runs | A | 1,176, 1,359 | 1,791, 2,166 | 5,932, 6,554 | |
| Kafka | A | 1,914 | 3,712 | 11,433 | |
| Before | B | 1,361 | 2,186 (1.68) | 6,140 | 0.52; 0.60 |
| Huge pages for `malloc` (not kept) | B | 1,361 | 2,465 (1.67) | 6,593 | 0.45; 0.60 |
| That, and no index search per block (kept) | B | 1,447 | 2,248 (1.40) | 6,432 | 0.47; 0.61 |
| That, `TCP_NOTSENT_LOWAT` of 8 MiB, and chunks of 1 MiB | B | 1,581 | 2,342 (1.30) | 7,093 | 0.48; 0.48 |
| Kafka | B | 2,041 | 4,174 (0.47) | 11,462 | 0.04; 0.46 |
| f900aad8, alternating with the next row | C | 765, 1,255, 1,202 | 1,147, 1,663, 1,579 | 1,806, 4,067, 5,654 | |
| Kafka, whose last run alone was undisturbed | C | 1,271, 1,415, 2,047 | 3,433, 3,356, 4,009 | 7,708, 8,998, 11,649 | |
| f900aad8 | D | 1,358 | 1,916 | 5,843 | 0.26; 0.71 |
| That without the clients' segment limit | D | 1,521 | 1,134 | 6,146 | 0.21; 0.83 |
| The previous row with the former 256 KiB of unsent bytes | D | 1,376 | 1,706 | 6,159 | 0.15; 0.93 |
| Kafka | D | 2,040 | 3,496 | 11,031 | 0.04; 0.48 |

The kernel may now hold a quarter of a large response. A higher limit gave one consumer about 10% in both comparisons. The segment limit may cost as much on a loopback, by one pair of runs.
Batches from the WAL's cache are no longer copied for each consumer. That copy was 16% of the loop in a profile, and its gain was not timed.

**Wrong guess: that eight groups were limited by their responses of 5 MB**, against Kafka's 46. Commit 1870444f raises two memory defaults, and is part of f900aad8. Responses grew to 22 MB and the wait halved,
but the transfer slowed and the rate stayed, so 68d263d3 reverts it. The build without it and without the growing window was not measured.

**The target is still missed.** Eight consumers are at the device's limit for scattered blocks, as a C program on B shows:

| Direct reads, MB/s (CPU-s/GB) | Into scattered pages | Into huge pages |
|---|---|---|
| 68 KiB, 16 threads | 1,380 (0.52) | 2,360 (0.45) |
| 68 KiB, 16 per `io_submit` on four threads | 1,389 (0.17) | 2,713 (0.12) |
| 1 MiB, four threads | 1,907 (0.09) | 3,471 (0.04) |

Kafka's rate needs both large reads and contiguous memory, and so a layout in which a partition's batches are adjacent. The other two loads pay for the copy into the socket, which `sendfile` avoids by not verifying the bytes.
