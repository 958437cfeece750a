# A distant consumer that fell behind never caught up

**Found by** a model-written test: a round trip of 250 ms, 5 MB/s of writes, and a pause of 20 s.

**Symptom.** The lag kept growing, although the consumer asked for 24 MB per Fetch.

**Cause.** A response held at most 960 KiB from disk and 2 MB from memory, because the event loop copied it in one task. A consumer has one Fetch in flight per broker.

**Fix.** `BacklogReads` reads a backlog in pieces of 1 MiB into reference-counted buffers, which the connection sends piece by piece without a copy. The loop still copies at most 2 MB in one task.
A response now ends at the client's limits, at its share of the client memory, or after 100 ms of reading. Responses above 2 MiB share only a quarter of the client memory, so that a few consumers
which read nothing do not shorten all other responses.

**Cost.** Up to 4% of the direct memory for reads in progress.

**Test.** `FetchBacklogTest`.
