# Small OffsetFetch requests for a large group stalled its coordinator

**Found by** a model-run test of requests.

**Symptom.** With offsets in 10,000 topics, 3,000 pipelined requests for one partition each delayed another connection by 1.5 to 2.4 s.
With six such clients, the live coordinator was fenced.

**Cause.** Each request took a snapshot of every topic of the group and built a map of them on the event loop, but only the requested partitions counted as work.

**Fix.** `OffsetQuery.takeRequestedSnapshots` takes no more snapshots than the request has topics, unless it asks for all topics.

**Cost.** A requested topic is looked up in the image once more. Not measured.

**Test.** `OffsetFetchCostTest`.
