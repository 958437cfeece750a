# Transactions deadlocked at the coordinator's memory limit

**Found by** a model-run test: three brokers of 512 MiB, and 40 Java producers with transactions of 1,000 partitions for 140 s. None committed, all timed out twice, and their aborts [disabled transactions until retention](aborted-transactions-fill-their-limit.md). Another user's transactions of 3 partitions starved.

**Cause.** At the limit, every transaction waited for memory while it kept its participants.

| Option, each run once on a shared machine | Result in about the first minute of load |
|---|---|
| A queue whose first entry may use the last fifth of the memory | 0 commits, 40 timeouts. The first ones got their participants, and then waited in `TransactionThrottle` behind transactions that could not end |
| The same with half of the memory | 21 commits, 30 timeouts. It would also delay transactions far below the limit |
| A fifth, and a refused verification fails at once. Brokers had repeated it for 5 s, which filled `HeldBatches` | 4 commits, 38 timeouts |
| Half, and it fails at once | 46 commits, 1 timeout |
| A fifth, it fails at once, and a waiting transaction is not verified for partitions that it already has | Chosen. It then leaves the throttle's queue. 80 commits, no timeout |

**Fix.** `TransactionQueue` orders the transactions with more than 16 participants by their arrival at the reserve. Smaller ones do not queue, and have the last 2% to themselves. One that alone exceeds 95% of the capacity fails.
At first that bound was the first entry's 98%: beside one small open transaction, an oversized one then waited just below it until its timeout.

The whole test committed 217 transactions without a timeout, and 100 producers of 300 partitions committed 1,310. The small producer kept about a quarter to a third of its rate.

**Cost.** Above four fifths of the capacity, large transactions that would have fitted now wait, up to 2 s for each idle predecessor. Clients repeat refused batches more often. The largest transaction is 5% smaller.

**Open.**

- An oversized transaction is recognized only when it reaches the bound, and its abort takes 48 bytes in each partition that it has written. A producer that repeats one of 13,000 partitions had no timeout, but still filled the limit on aborted transactions in four attempts.
- Each coordinating broker has its own queue. If their first transactions together need more than the reserve, they still wait until a timeout. In the simulator, two of 240 partitions stop at 217 each, and commit on one coordinator.
- The others keep what they took before the reserve. So on one coordinator, two of 350 partitions stop at 256 and 177, although either fits alone.

**Tests.** `TransactionMemoryLimitTest`, and `LargeTransactionsTest` with those two expected failures.
