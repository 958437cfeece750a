# The written topics of Java connections exhausted the heap

**Found by** a model-run test of requests.

**Symptom.** A broker with 512 MiB exited with `OutOfMemoryError` at about 2,770 idle Java connections that had each written to 1,000 topics.

**Cause.** `ProducerProfile` keeps up to 1,001 topic ids, about 40 kB, but a connection was charged only 2 kB.

**Fix.** Each topic beyond the fourth is charged to the pool `CONNECTION_STATE` until its connection closes. Topics may take a quarter of the pool.
One that does not fit is not recorded, and the connection stays open.

**Cost.** Such a connection gets no leader hints, and its Metadata requests for unrecorded topics wait for a current image, so its failover may be slower.
Up to a quarter fewer connections fit beside the topics. Neither was measured.

**Test.** `WrittenTopicMemoryTest`.
