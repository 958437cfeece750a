# Transactions in partitions

## The problem

A partition must know its open and aborted transactions on every replica, through truncation, compaction, retention, range repair and copies. It must also recognize a marker or a batch that
the network or a paused coordinator has delayed into the producer's next transaction. No option below was timed.

## Where the state lives

| Option | Result |
|---|---|
| Derive it from batches, as producer state once was | Not built. Compaction must then keep every marker until all replicas, also absent ones, have seen it. |
| An index file for each segment, as in Kafka | Not built. Segments are shared by all partitions, differ between replicas and are rewritten. |
| A table in the checkpoint and in the [state snapshot](state-snapshots.md) | Built. An abort costs 48 bytes of heap until its records are gone, so the store refuses new transactions at a limit. |

Because nothing is derived, compaction removes commit markers at once. An abort marker is the tombstone of its records, so the existing agreement on tombstones also keeps the aborted range
until no replica can supply those records to a repair. The range must go together with the marker: a consumer that is told of a range, and never meets its end, skips the producer's later commits.

Replay read only batch headers, which lack a marker's outcome. A copy in an unused header field was rejected as one more hidden field. Replay now reads whole every entry of a marker's size.

## Delayed markers

| Option | Result |
|---|---|
| Kafka's coordinator epoch | Not built. It misses a repeated marker of the same coordinator. |
| No stored state: a new leader asks the coordinator to confirm each marker | Not built. It is exact, but needs a second message exchange. |
| The last marker of every producer, until it expires | Not built. Flink uses a producer id for each checkpoint, so this state would have to spill, and each marker could wait for the disk. |
| The last markers of 64 producers, and a repeated marker where one may be forgotten | Built. It needs no clock. A partition with more producers gets up to one more marker per transaction. |

They are [now four](bugs/recent-markers-exhausted-heap.md). A first design also decided from those 64 markers whether one had overtaken a verification. With 1,000 markers a second they cover 64 ms, so a slow coordinator would have caused endless retries.
The leader now records markers in the pending verification.
Repeating the marker only where none is known is not enough, because an even older one may have arrived since. `spec/markers.pml` fails for that rule, and for each of the other two omissions.

## Defects found on the way

- Recompression replaced a batch's attributes, and would have turned a transactional batch into a plain one.
- A partial compaction raised the tombstone horizon beyond the part that it had replaced. That was harmless for tombstones, but would have dropped an aborted range whose records remained.
- A follower whose metadata lagged could store a snapshot at feature level 5, without its transactions. A snapshot now states its level, and a transactional batch raises it.

## What the seeds catch

The seeds' transactional topic was at first never compacted, because all its records were in the newest segment. With `segment.ms=1` and moves, 200 seeds broke no rule of transactions.

| Disabled rule | Seeds | Unit test |
|---|---|---|
| Compaction removes aborted records | Caught at seed 3 | |
| A snapshot has the aborted transactions; the open ones | Both caught at seed 8 | |
| A truncation undoes markers | Not caught in 15 minutes of an overloaded machine | `TransactionLogTest` fails |
| A delayed marker ends nothing | The same | `TransactionAdmissionTest` fails |

The last two have no mutant file. No fault delays only the messages between coordinators and partitions, which the last one probably needs.
