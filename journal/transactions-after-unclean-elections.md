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
| Also abort their open transactions | Not built. Most elections lose nothing, and Flink loses the records of an aborted, pre-committed transaction. So an open transaction of Java can still commit, after a check |

## Only a coordinator proves that no marker will come

A new producer id leaves the old one's open transactions without any marker. `OrphanedTransactions` asks the coordinators, for these, for pending offsets and for forced aborts.

| Option | Result |
|---|---|
| Store the transactional id with each open transaction | Not built. It changes the WAL, checkpoints and snapshots, and misses what is already stored |
| Abort after `transaction.max.timeout.ms` | Not built. A committed transaction's marker can wait longer |
| Ask every offsets partition for the producer id | Built. It takes one call for each of them, so checks run one at a time, and only in a cluster whose offsets topic has had such an election |

## The participants confirm a commit

The elected log may show [another transaction than the producer means](bugs/commit-ended-earlier-transaction.md), or only some of its participants. `ParticipantChecks` compares it with what has survived.

| Option | Result |
|---|---|
| Ask the listed participants for the producer's last marker | Not built. A partition remembers the markers of four producers, and a group none, so a missing marker proves nothing |
| Require each listed participant to have the open transaction | Built. The next transaction begins only after all markers, so that shows which one the producer means. In version 2, its commit marker counts too, for a repeated request |
| Also ask each unfenced broker for other participants | Built. Without it, three of six simulated cases failed |
| Abort the stored transaction before an unlisted participant aborts its part | Built. That abort removes the evidence a second after the election. Without it, three of the six failed |
| Add the unlisted participants, and commit them too | Not built. It would save Flink's records after a lossy election, but no answer shows that the list is complete while a broker is down |

A first version required the marker of the preceding number before the open transaction. Flink's resumed producer has not negotiated a protocol version, and may end a transaction of version 2, which follows any earlier marker. So only a later number is refused.

## A marker says what it commits

At level 9 a commit's call names the epoch of its batches. That tells the two protocols apart, and shows that the transaction began when every leader wrote the previous marker.

## Checks

`spec/orphans.pml` passes. It fails without the new producer id, without fencing running producers, without asking the coordinator, and without checking the open transaction again after the answer.
`spec/commit-check.pml` passes. It fails without either kind of check, without the abort for an unlisted participant, and if the commit ignores that abort.
