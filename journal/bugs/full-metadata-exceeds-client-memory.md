# A full Metadata request failed at an admitted size

**Found by** a model-run test with the 1.39 million partitions that 1 GiB admits.

**Symptom.** Every broker closed the connection, because the 60 MB response exceeded its 28.5 MB of client memory.

**Fix.** A response that the cache cannot hold is measured on the worker, and encoded again in slices of 512 partitions as the client reads (`MetadataStreams`).
It is encoded twice, but holds 64 kB. Admitting fewer partitions would have been simpler, and would have charged every node for one rare request.

An unread response keeps its topics after the image has replaced them. A timeout would not bound that, because a rack's loss replaces all topics in a second.
Each new stream instead closes the oldest ones until the rest hold at most one image's worth of replaced partitions.

**Test.** `MetadataApiTest.answersWithResponseAboveTheClientMemory`, `MetadataStreamsTest` and `MovableChannelTest`.
