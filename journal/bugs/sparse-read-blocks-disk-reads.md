# One Fetch of a rarely written partition delayed all other disk reads

**Found by** a model-written stress test with 10,000 segments, as a week of checkpoints leaves them.

**Symptom.** A read of one batch took 6.6 s instead of 6 ms, while another consumer fetched 352 small records. Catch-up of followers waited too.

**Cause.** The read searched the index of every segment in its extents, in one task of the only reader thread. Timestamp searches and the search for the end of a damaged range did the same.

**Fix.** All three run in steps of one segment (`BlockScan`). `ReaderPool` gives a read a turn of 32 device reads on one of up to eight threads, and then queues it again.
More threads alone would not do: one request for 64 such partitions occupies them all. A checkpoint deletes files only after all steps of the earlier reads.

**Cost.** One hand-off per turn. The slow read itself is no faster.

**Tests.** `ReadFairnessTest`, `ReaderPoolTest`.
