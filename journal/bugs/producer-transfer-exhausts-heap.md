# A rebuild after a deletion exhausted the heap at every start

**Found by** a model-run test of the core.

**Symptom.** After 5,000 producers had written to 500 partitions and the records were deleted, an emptied broker with 512 MiB exited with `OutOfMemoryError`.

**Cause.** Leaders sent the producer state of all partitions at once, outside any window, so the follower could not spill it in time.

**Fix.** `ProducerTransfers` gives each link a window of 512 KiB, which the follower frees only while it accepts new producers.

**Cost.** A new message between brokers. Sessions that send producer state start two at a time on each link, and wait for the checkpoints of a follower that is
short of memory.

**Test.** `RepairMemoryTest.sendsProducersOnlyAsFastAsTheFollowerCheckpointsThem`.
