# Simultaneous timestamp searches exhausted the heap

**Found by** model-run tests of the core and under stress.

**Symptom** 24 consumers that called `offsetsForTimes` together halted a leader with 1 GiB of memory.

**Cause** Each of up to 4,096 waiting searches held a heap copy of two cached batches.

**Fix** `ColdReader` counts those copies. Beyond 1 MiB, a search notes the batch's position in the WAL, and the worker reads it
when the search runs.

**Cost** In a burst, searches read the disk for batches that are also in the cache.

**Test** `RecordMemoryTest.boundsMemoryOfWaitingTimestampSearches`
