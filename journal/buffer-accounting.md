# A buffer is charged with its capacity until its last release

**Problem.** Three owners estimated a backlog buffer in three ways. Where the charge was too low the broker exited, and where it was too high a consumer was disconnected for ever
([the bug](bugs/backlog-buffers-exceed-their-charge.md)).

**Rules.**

1. A slice keeps its buffer only if it fills half of it (`BufferSizes.fillsHalf`). Otherwise it is copied: by the reader thread after a short read, by `BacklogCache` for a small range, and by `CompositeOutput` for a remote block. A response therefore retains at most twice its length.
2. `readShared` never exceeds its limit. It answers a larger first batch with an `OversizedBatch`, which has only the size. `BacklogReads` reads that batch if the partition's limit admits it, or if it is the response's first. If it exceeds the reservation, the request releases everything and reserves again, so nobody waits while holding memory.
3. A reservation counts capacities, and so does a running read-ahead in the cache.
4. `SentResponses` charges a response until the transport has released its last part.

A buffer that both the cache and a response hold counts in both, which errs on the safe side. A buffer above 4 MiB is not rounded up, because a batch may take half of the client memory.

**Options that were not taken.**

- *Counting capacities without copying* bounds memory too, but a consumer of 17 kB ranges would get 16 partitions per response instead of 900.
- *Taking the oversized batch's size from the index* needs no read. But a block can hold small batches before a large one, so its size would make those look oversized. The block is read, and the cache keeps the size, so each such batch is read twice instead of once for each request.
- *Reserving `max.message.bytes` for each read* allows only four reads at once for small partitions, and is wrong after that setting was lowered.

**Cost.** A short read is copied once more. A batch above 1 MiB or above the partition's limit costs a second read, unless the read-ahead has guessed its size from the previous one. A request reserves up to twice as much of `fetch.max.disk.read.bytes`.

**Check.** The simulator's allocator counts live capacities, and its connections keep a response's parts until the peer has read them. `BufferCheck` compares the count with the budgets after every event of every simulated cluster, and requires zero at the end of a seeded run.
The real network layer is not simulated, so `BufferLeakTest` runs brokers with Netty's detector on every buffer, forces a collection, and fails on its report.
The first version of the scenario test passed on the old code in three cases: a simulated response reaches its client even if the broker closes the connection in the same task, so the test now also counts `protocol.memory_limit`.

## Further measurements

**Replays.** In three alternating pairs of `bench replay` on 32 cores, 0.9.0's buffer accounting gave medians of 1,375, 1,942 and 7,042 MB/s against 0.8.0's 1,386, 2,168 and 7,215. Beside a producer, the last two were 1,160 and 5,887 against 1,428 and 6,535.
The host withheld CPU time in two of 0.9.0's runs, and the third was level with 0.8.0.
