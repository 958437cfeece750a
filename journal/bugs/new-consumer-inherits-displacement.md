# A new consumer inherited another's displacement

**Found by** a model-run test of the [queue for displaced consumers](large-responses-displace-each-other.md), which caused it. No release has it.

**Symptom.** Eight librdkafka consumers read 7 MB records at 1 MB/s from a broker with 512 MiB. On the same host, 13 and 9 of 50 runs of `kcat` took 6 to 30 s for five records of 1 kB in another topic. All had the default client id.

**Cause.** A displacement passed to the next connection with the same host and client id. The newcomer queued with the other's charge and duration, and the displaced consumer started from zero and displaced again.

**Fix.** A displacement names the partition and offset of its response's largest part, and passes only to a Fetch that asks for them. A later Fetch of the connection can still inherit it, because the first may lack partitions.
All 50 runs then took at most 1.1 s, twice, with 24 and 25 disconnections instead of 54 and 57. Eight consumers of 7 MB at 10 MB/s each got 5 to 8 records, and 36 consumers of librdkafka's default batches all progressed.

**Not built.** Ending the queueing at the first small response: a slow consumer of mixed sizes would leave the queue and displace again.

**What remains.** A new consumer of the same records, with the same host and client id, is indistinguishable from the displaced one, and can wait in its place.

**Cost.** A connection that may inherit a displacement searches the list at each Fetch with records, for up to 60 s. The list has at most 4,096 entries.

**Test.** `BacklogMemoryTest.neverDelaysNewConsumerOfOtherRecordsWithClientIdOfDisplacedOnes`. Without the fix, 24 of its 100 fetches are empty.
