# A response that waited for memory lost its block of a tiered object

**Found by** a model-run test of the [admission of large responses](large-responses-displace-each-other.md). Without that admission, these consumers got no record at all over slow links.

**Symptom.** Two of six consumers of tiered 5 MB records got nothing from a broker with 512 MiB in 30 s, and the broker downloaded 25 times what it delivered.

**Cause.** The Fetch asked for memory after the read had released the block and started its read-ahead. The block was evicted during the wait, and the admission was then spent on an empty response.

**Fix.** `RemoteRecords` asks before it takes an oversized first batch. A refused block stays pinned in the cache, and starts no read-ahead.
Asking before the load was not built: the index has the size of a block, but not that of its first batch.

| Downloaded and delivered MB, 30 s | Before | After |
|---|---|---|
| 6 consumers of 5 MB records at 3 MB/s | 865 for 35 | 95 for 80, and each got at least 2 records |
| 30 of 1 MB at 500 kB/s | 1,096 for 107 | 207 for 177 |
| 12 of 5 MB without a rate limit | 730 for 450 | 450 for 450 |

**Cost.** The blocks of waiters occupy the cache, so other loads wait for space in their order.

**Test.** `BacklogMemoryTest.loadsRemoteBlockOnceWhileItsResponseWaits`.
