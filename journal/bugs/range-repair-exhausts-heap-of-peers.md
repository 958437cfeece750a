# Range repair exhausted the heap of the intact brokers

**Found by** a model-run test of the core.

**Symptom.** With 512 MiB per node, one missing segment file on one broker made both others exit with `OutOfMemoryError`.

**Cause.** A segment holds all partitions, so all asked for 1 MiB at once. The peer read every range, copied it twice and queued it without a limit.

**Fix.** `RepairBudgets` allows 4 MiB each for requested ranges, for reads that serve peers, and for the scans of repairs and verifications, which had the same
fault.

**Cost.** At most four ranges are repaired at once, and each waits for a checkpoint.

**Test.** `RepairMemoryTest.requestsFewRangesAtOnce`.
