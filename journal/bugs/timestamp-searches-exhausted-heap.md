# Concurrent timestamp searches exhausted the heap

**Found by** a model-run test with 20 MB batches, before the change that caused it was released.

**Symptom.** 40 concurrent ListOffsets requests by timestamp ended a broker with a heap of 512 MB with an `OutOfMemoryError`.

**Cause.** A search holds a whole batch on the heap, for which no budget reserves memory. Only the number of reader threads bounded that, and it had risen from 8 to 32.

**Fix.** Searches have a queue of their own in `ReaderPool`, and run on at most 4 threads. The bound is a count, so it is four times the largest batch, whatever the heap.

**Cost.** Many searches at once, such as those of a retention sweep, have 4 reads in flight. That was not measured.

**Test.** `ReaderPoolTest.runsSearchesOnFewThreadsAndOtherReadsBesideThem`.
