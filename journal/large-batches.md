# Large batches

## Problem

With 1 kB records in large batches, three brokers carried less than half of Kafka's bytes, at three times its median latency, and left most cores idle.

## Changes

| Change | Reason |
|---|---|
| A full batch [skips the tick](tick-under-pressure.md) | Waiting does not make it larger |
| `FrameAssembler` joins a large frame on the network thread | The loop took each read of 32 KiB as a task, and copied it. A frame that is incomplete after 20 ms goes to the loop as it is, so timeouts and admission work as before |
| A link's frame is sized from the previous one | In a profile, growing the buffer cost as much as filling it |
| The cache grows to 512 MiB for bytes younger than 4 s | At 600 MB/s, 64 MiB last a tenth of a second |
| A checkpoint copies large batches from that cache | It read each sector back and verified it. The worker checks after its copy that the chunk was not reused, so a slow checkpoint pins no memory |

They were measured only together, against 6260601d: `dense` with 120 partitions and 40 MB of retention each, on tmpfs, on 32 AMD EPYC cores shared with the clients.
Each cell has the lean driver's produce p50 and p99 in ms, for three alternating runs with steps of 3 s. A dash means that the step was not sustained.

| Offered | Before | After |
|---|---|---|
| 300 MB/s | -, 49 and 94, 47 and 97 | 11 and 40, 10 and 30, 10 and 26 |
| 600 MB/s | -, 121 and 2,703 at 94% of the rate, 92 and 416 | -, 30 and 81, 24 and 66 |
| 900 MB/s | None sustained | None sustained |

At 300 MB/s all nodes took 6.8 to 7.0 cores instead of 4.0 to 4.1, because smaller groups of batches share each sync and frame.

**Wrong guess: that the loop was the limit.** The peak did not move. Above it, the loop takes under half a core, and the busiest thread writes segments, at 0.6 to 0.7 core per broker.
In a profile on another machine, nearly all of that thread's time was in `pwrite`. Goodput then falls to about two thirds of the peak or less, and a checkpoint also copies megabytes of uncommitted batches to its tail file.

## Not built

**Writing a large batch once.** A design that fits the present files: the sync worker appends large batches to the next checkpoint's segment, and the WAL entry holds
only the header, the position and a checksum. The checkpoint then adds the small batches and the index to that file. Recovery, the salvage of damaged files and
segment classes all have to learn of it, and a group commit needs two syncs in parallel.
