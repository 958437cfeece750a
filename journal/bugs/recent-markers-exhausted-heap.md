# Committed transactions of many ids exhausted a broker's heap

**Found by** a model-run test: three brokers of 1 GiB with 40,000 partitions, where 16 ids each committed one record to every partition.

**Cause.** `RecentMarkers` kept the last marker of 64 producers in both copies of each log's state. That is up to 6 kB in no budget, for a replica that is admitted at 3 kB.

| Option | Result |
|---|---|
| Drop markers when the broker's memory is short | Not built. A leader omits the repeated marker because every follower has the original, so no replica may forget on its own |
| Charge them to the limit on transactions | Not built. They never expire, so reaching the limit would end transactions for good |
| Pack them | Not built. 64 would still double a replica's size |
| Keep four | Built: under 400 bytes for a replica |

Leaders rely on four at every level. Replicas keep 64 below level 9, because a leader of 0.8.0 relies on them, so the heap is bounded only from level 9.

**Cost.** A partition with four or more transactional producers gets up to one more marker of 78 bytes for each transaction.

**Test.** `TransactionLogTest.keepsFewMarkersOnceNoLeaderReliesOnMore`.
