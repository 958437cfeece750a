# Replaying a backlog

**Problem.** One thread read for all consumers, within 2 MiB. Each group read the device again, the device was idle while a response was sent, and the event loop wrote every byte to the sockets.

## Design

| Part | Choice | Rejected without building it |
|---|---|---|
| Cache | Verified batches by partition and offset, on the event loop. A hit needs no lock, hand-off or checksum | File-aligned chunks would load other partitions' blocks, and each hit would search the index on a worker |
| Read-ahead | The next response: first the partitions that this one left out | The next chunk of every partition is 100 MB for a consumer of 100 partitions |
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
