# Transactions after an unclean election

**Problem.** Six bugs had one cause: a number, or the absence of a marker, served as proof after the history behind it was lost. A coordinator
[issued epochs and numbers again](bugs/producer-epoch-issued-twice.md), a leader [took a missing marker for a loss](bugs/recover-aborted-committed-transaction.md),
[pending offsets](bugs/pending-offset-without-marker.md) and [a first transaction](bugs/later-commit-includes-aborted-transaction.md) lost their markers, and
[a forced abort](bugs/forced-abort-split-live-transaction.md) trusted a listing. The options were compared by reasoning, and none was timed.

## Nothing is issued twice

Each id stores the unclean leader epoch of its offsets partition as of its producer. If the partition's differs, the state may be outdated.

| Option | Result |
|---|---|
| Compare producer epochs as well as numbers | Not built. The epochs are issued again too |
| Skip a range of epochs | Not built. Each transaction of Java 4 takes one, so no range is large enough |
| A new producer id at the next InitProducerId | Built. It needs no format, and applies at every level. Alone, it lets a running producer of the original protocol reuse transaction numbers |
| Also fence running producers | Built, at level 9. A claimed identity is refused too, because the lost records may have named a successor |
| Also abort their open transactions | Not built. Most elections lose nothing, and Flink loses the records of an aborted, pre-committed transaction. So an open transaction of Java can still commit, [wrongly](bugs/commit-ended-earlier-transaction.md) if the election did lose records |

## Only a coordinator proves that no marker will come

A new producer id leaves the old one's open transactions without any marker. `OrphanedTransactions` asks the coordinators, for these, for pending offsets and for forced aborts.

| Option | Result |
|---|---|
| Store the transactional id with each open transaction | Not built. It changes the WAL, checkpoints and snapshots, and misses what is already stored |
| Abort after `transaction.max.timeout.ms` | Not built. A committed transaction's marker can wait longer |
| Ask every offsets partition for the producer id | Built. It takes one call for each of them, so checks run one at a time, and only in a cluster whose offsets topic has had such an election |

## A marker says what it commits

At level 9 a commit's call names the epoch of its batches. That tells the two protocols apart, and shows that the transaction began when every leader wrote the previous marker.

## Checks

`spec/orphans.pml` passes. It fails without the new producer id, without fencing running producers, without asking the coordinator, and without checking the open transaction again after the answer.
