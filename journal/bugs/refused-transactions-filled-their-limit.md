# A burst of wide transactions disabled transactions until retention

**Found by** a model-run test: 50 producers with transactions of 1,000 partitions, for 60 s, on brokers of 1 GiB. A restart did not help.

**Cause.** Open and aborted transactions shared one limit, at which a partition refused a transaction with an error that forces an abort. Every partition that had admitted it then kept 48 bytes until retention.
So each refusal turned temporary memory into lasting memory, and caused more refusals.

| Option | Result |
|---|---|
| Keep aborted transactions on disk | Not built. Reads, compaction, snapshots and uploads all use the list synchronously. It would also lift the limit for applications that abort by choice |
| A retriable error at the limit | Not built. Transactions that start together all hold a part of their partitions, wait for each other, and time out |
| A reserve for transactions of low rank, where the rank is a hash on which all brokers agree | Built first. The service returned, but high ranks starved: in one run 214 transactions committed and 8 timed out, which still consumes the limit |
| A reserve for the head of a queue, ordered by the period of arrival and then the producer id | Built, in `TransactionThrottle`. In one run on a shared machine, 502 committed and none failed |

`POLICY_VIOLATION` remains for aborted transactions that alone fill the limit. At level 9 a follower reports its load. Below it, a follower whose reserve is full still causes that error.

**Cost.** Open transactions can take a further 2% of the heap. A transaction that waits beyond its timeout is still aborted.

**Tests.** `TransactionAdmissionTest.newTransactionWaitsWhileOpenOnesFillTheMemoryOfAReplica` and `TransactionThrottleTest`.
