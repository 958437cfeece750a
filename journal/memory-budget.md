# One memory budget, and shared responses

## Problem

Every buffer had a limit, but each was a constant that ignored the JVM: 256 MiB for connections, 64 MiB of free buffers per loop, 64 MiB of record cache.
On the 0.5 GiB host that the sizing guide allowed, the JVM has 128 MiB of direct memory, and 17 consumers that read slowly ended the broker.

Separately, 1,500 clients that asked for all topics of 200,000 partitions got a broker fenced. The worker's parts were cached, but the loop copied all
9 MB for each client, and one flush then wrote every socket full: about 14 GB in a few iterations.

## Decisions

`MemoryBudget` divides the real heap and direct limits into fixed pools. Borrowing between pools would use memory better, but then one kind of load
could take what another needs to make progress, and each owner would need a way to give memory back. The old settings remain as upper limits.

A Fetch response may take an eighth of the connection memory that is still free, and at least 32 KiB or one batch. Slow readers therefore shrink everybody's
responses before anybody is disconnected. `SlowConsumerTest` holds 200 unread responses in 128 MiB.

For large responses there were two options:

| Option | Memory per waiting client | Why |
|---|---|---|
| Slices of one reference-counted direct buffer | none | Each version of the image needs a new 9 MB buffer, and TLS copies it anyway. Not built |
| Heap parts, copied 32 KiB at a time as the socket accepts them | 32 KiB | Chosen: versions share all unchanged topics |

The loop writes at most eight such chunks per iteration, and finishes one response before it starts the next, so few clients hold a chunk.
The worker's queue had a limit of 256 and closed connections beyond it. Now a connection is not read while its task waits, which bounds the queue without refusing anyone.
