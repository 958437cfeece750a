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

**Fix.** `TransactionQueue` orders the transactions with more than 16 participants by their arrival at the reserve. Smaller ones do not queue, and have the last 2% to themselves. One that alone exceeds the limit fails.
At first that bound was the first entry's 98% of the capacity: beside one small open transaction, an oversized one then waited just below it until its timeout.

The whole test committed 217 transactions without a timeout, and 100 producers of 300 partitions committed 1,310. The small producer kept about a quarter to a third of its rate.

A model-run test of that fix found a regression and a gap, and a test of their repair another regression:

| Find | Cause | Repair |
|---|---|---|
| 160 producers that fit into 92% of the memory, and commit only once all have flushed, all timed out | The reserve was the last fifth of the limit. Each first entry then waited for the later ones, which waited 2 s for it | The reserve lies above the limit, so a load that fits never starts the queue. If another load has started it, all that fits is admitted after 1 s without progress |
| Transactions that flush before they send their offsets still deadlocked | They had left the queue, and returned to its end for their group | A transaction's first group does not queue |
| With that reserve, and groups at 60% of their memory, 51 and 67 of 80 producers timed out | The reserve counted against the groups, so its holder could not send its offsets | Stored groups may grow as far as the open transactions may. That load then committed all 160 transactions in one run |

No rule within the limit can serve both loads: until a transaction ends, one that needs all of the memory looks like one that needs more.

**Cost.** In an overload, open transactions take up to a quarter more than their limit, which is under 2% of the heap. Clients repeat refused batches more often.

**Open.**

- An oversized transaction is recognized only when it reaches the bound, and its abort takes [memory](aborted-transactions-fill-their-limit.md) in each partition that it has written.
- The queue can be too slow for the timeout, because an idle first entry keeps its position for 2 s. 100 producers of 300 partitions that pause for 3 s before they commit had 107 commits and 55 timeouts on one coordinator.
  On three cores of an overloaded machine, the first test had 27 commits and 17 timeouts in 75 s before the repair, and 24 and 25 after it, in one run each.
- Each coordinating broker has its own queue. If their first transactions together need more than the reserve, they still wait until a timeout. In the simulator, two of 300 partitions stop at 267 each, and commit on one coordinator.
- The others keep what they took before the reserve. So on one coordinator, two of 420 partitions stop, although either fits alone.

**Tests.** `TransactionMemoryLimitTest`, and `LargeTransactionsTest` with those two expected failures.
