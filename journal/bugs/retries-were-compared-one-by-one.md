# Retries were compared one by one, and timed out for as long as they were repeated

**Found by** the [run on 1,000 brokers](../rack-at-full-size.md#1000-brokers), whose lean driver names no client software.

**Symptom.** During a rack's return, two brokers on saturated machines refused about 1,300 batches a second with `REQUEST_TIMED_OUT`, for over 40 s. One logged that 41 MB of retries awaited their comparison.
No record was lost, and Java producers were not refused.

**Cause.** A retry of a client without unique sequences is acknowledged only if it equals the stored batch. `RetryComparisons` read those batches one at a time, to bound its memory, and each took a disk read,
a worker's comparison and several turns of the loop. A short delay made the producers time out and repeat thousands of batches, which had left the cache by then. Their requests ended before their turn, and were repeated again.
That the queue sustained the overload is inferred from the log and the code. The run was not repeated.

**Fix.** The byte comparisons, which decide nearly all retries, run concurrently for up to 1 MiB or 64 batches. Each reads no more than the retry's own size. Tasks still finish in order, and those of ended requests are dropped in one turn.
A retry that was encoded again, or whose stored batch is uncommitted or above 1 MiB, is still compared alone.

**Rejected.** Several full comparisons at once: the stored batch of a small retry can have any size.

**Cost.** A retry that differs is read twice.

**Test.** `SequenceReuseTest.recognizesManyRetriesOnDiskWithinRequestTimeout`.
