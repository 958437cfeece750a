# Backlog buffers were far larger than their charge

**Found by** three independent model-run tests on real processes.

**Symptom.** Four default consumers of records of 17 kB and 1,040 kB ended a broker with `OutOfMemoryError`, and so did consumers whose partition limit was below the batch size, and clients that left responses unread.
A consumer that read small ranges of another one's cached reads was disconnected at every Fetch. So was the consumer of a remote record of nearly half of the client memory.

**Cause.** `BacklogReads` charged a read's limit and then its length, and the transport a response's length. But a read of 17 kB kept a buffer of 1 MiB, and a read always loaded its first batch, whatever its size.
Where `CompositeOutput` did charge capacities, a response of 2 MB counted as over 100 MB. The encoder also reserved space for remote records that it then did not copy.

**Fix.** See [buffer-accounting.md](../buffer-accounting.md).

**Test.** `BacklogMemoryTest`, of which nine of ten cases fail without the fix, and `BufferCheck` in every simulation.
