# One large compaction delayed `max.compaction.lag.ms` of other logs

**Found by** a model-run test of storage.

**Symptom.** With a lag of 5 s, an old value in a log of two records stayed for 46 s while a log of 2 GB was compacted.

**Cause.** One job compacted all logs in turn, and only its end made the cleaner ask for a checkpoint.

**Fix.** Overdue logs have three jobs of their own, by size, which take turns with the other jobs. A log is in one job at a time. Each committed segment counts as a change for the next checkpoint.

**Cost.** Concurrent jobs share the cleaner's rate and the key map limit, which they can exceed by 1/16 each. Each needs up to 1 MiB of direct memory. An overdue log still waits for overdue logs of its own size class.

**Test.** `CompactionIsolationTest.compactsOverdueLogDuringLargeCompaction`.
