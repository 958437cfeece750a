# Independent check

A model-run check of the documented promises. The model wrote none of the product, and neither read nor reused the project's
checkers. Its harness is not in the repository.

At the last commit checked, `5e072ef`, no acknowledged record was lost. Three promises did not hold as they were written:
idempotence with librdkafka, the controller's one second on a saturated machine, and the order of committed offsets.

## Promises

| Promise | Check on the recorded history |
|---|---|
| No acknowledged record is lost, with `acks=1` too, and within the tables of survived disk faults | Every record that was acknowledged or read is at its offset, with its checksum, in a final read. All readers agree, also a second client after two brokers have stopped. |
| One leader per epoch; a deposed leader acknowledges nothing | The broker that acknowledged a raw write led that record's epoch. Offsets follow real-time order. |
| Metadata changes are durable and ordered | The last acknowledged creation, growth or deletion of each topic stands. No broker reports a lower leader epoch or another leader for an epoch. |
| A new controller serves within 1 s, and no leader moves | The time from a kill, pause or isolation to the acknowledgement of a change sent after it |
| Leaders serve without a controller majority | No change is acknowledged, writes continue, and a new producer and a new group start. |
| Idempotent batches are stored once and in order | No duplicate or reordering. A retry at any broker gets the original offset. |
| End offsets and committed offsets are never stale | Each answer is at least what was acknowledged before the request. |
| Consumer groups | Every group reads every record. A partition has one owner, which resumes at or after the last commit and skips nothing. |
| Only retention and compaction remove records | A missing record is older than `retention.ms`, beyond `retention.bytes`, or superseded by its key. |
| A healthy cluster makes progress | Every send completes, none stays pending through 12 healthy seconds, every ISR refills, and no node exits. |

## Method

Five controllers and six brokers ran with default settings, each in its own network namespace, on one shared and often saturated
machine. Nine producers (Java 4.4 and librdkafka 2.14, five codecs) sent about 2,000 records/s of 10 bytes to 500 KB with skewed keys to 333
partitions. Five groups of both protocols kept replacing members, one consumer reread old records, and two clients created, grew, deleted
and recreated topics. Hand-encoded Produce, ListOffsets, OffsetFetch and Metadata requests went to every broker all the time,
whether or not it led.

Four threads injected overlapping faults for periods of 35 s: SIGKILL, SIGTERM, pauses, and packet drops in one or both directions.
About half of the nodes were hit again during recovery or failback. In each period one broker and two controllers could get
a wiped disk, flipped bits, or truncated or missing files, and the broker an old image. After every second period all nodes were
killed, and two brokers and up to two controllers returned with faulty disks, including recent rollbacks.

The checker can fail. It detected each of ten edits to a recorded history. Rolling back all eleven nodes, which is outside the fault
model, produced lost records, reused offsets, lower end offsets, lost commits and lost topics.

## Runs

Each took 3 to 8 minutes. Faults include the pauses for disk images.

| Commit | Seed | Acknowledged | Faults | Lost | Duplicates | Controller failover, ms | Other findings |
|---|---|---|---|---|---|---|---|
| `3843f13` | 14292 | 416,693 | 90 | 0 | 0 | 784, 1127, 1166 | 4, and a harness error |
| `46669f9` | 30318 | 778,907 | 174 | 0 | 120 | 1403, 1844, 2141 | 3 |
| `f44fe01` | 7837 | 884,069 | 161 | 0 | 83 | 2075, 2503, 2829 | 6 |
| `f47c4fb` | 9240 | 476,652 | 123 | 0 | 0 | not run | 3 |
| `5e072ef` | 28396 | 666,119 | 187 | 0 | 0 | 466, 1100, 1517 | 3, 4, 5 |
| `5e072ef` | 25662 | 659,708 | 184 | 0 | 0 | 568, 750, 987 | 6 |
| `5e072ef` | 8671 | 698,286 | 205 | 0 | 3 | 996, 1030, 1572 | |
| `5e072ef` | 21848 | 415,896 | 148 | 0 | 0 | not run | 3 |
| `5e072ef` | 3395 | 423,980 | 146 | 0 | 1 | not run | 5 |

Retention and compaction were enforced from `f44fe01` on. At `5e072ef` the longest gap in writes without a controller majority
was 367 ms. The harness error: it stopped both intact replicas of a range that it had damaged on the third, and expected to read it.
The documentation excludes that, and later runs stop the damaged broker instead.

## Findings

1. **An idempotent librdkafka producer can store records twice and out of order. Reduced at `f47c4fb`, open at `5e072ef`.** A batch is
   refused retriably, and the next one gets a sequence error. The client then raises its epoch and resends the unacknowledged batches of
   all partitions (librdkafka issue 4953). `f47c4fb` answers retriably if the same broker refused the earlier batch. The client's
   debug log shows the remaining case: the old leader refuses the earlier batch, and the later one reaches the new leader. Java producers
   had no duplicate in any run.
2. **Controller failover can exceed 1 s when the CPUs are saturated. Open.** At `5e072ef`, 4 of 9 trials did, with a load average of about 60
   on 32 cores. In the four slow trials examined at earlier commits, the successor was active after 410 to 470 ms, and the
   acknowledgement took the rest. Why is not known. With only the raw clients, 18 trials took 85 to 839 ms. No partition leader moved in any trial.
3. **A commit that timed out can overwrite a later, acknowledged one. Now documented.** The client had closed the connection, and TCP
   delivered the request after the network healed. The protocol gives commits no sequence number. No other stale offset was returned.
4. **A group can stall for minutes.** If a member's leave request is lost, the group waits for its session timeout of 45 s, which starts again
   at each coordinator change. One partition had no owner for 138 s. In the first run two groups had not resumed when the harness
   ended. It now waits up to 100 s, and every group has since read every record.
5. **In two runs a librdkafka member with `group.protocol=consumer` reread records within one assignment.** It was the group's first
   assignment both times. Neither group missed a record. Not diagnosed.
6. **librdkafka reported four deliveries without an offset.** The one at `5e072ef` was the client's implicit acknowledgement by a later batch, and the
   record was stored once. The other three were not examined.

## Not exercised

- Real power loss: SIGKILL keeps the page cache, so a missing sync would not be noticed. Also full, slow or failing disks, and clock jumps.
- The table rows in which a replica stays down, more than two faulty controllers, and the operator procedures.
- The order of metadata entries, beyond what clients see; DeleteRecords; static members; offset and producer expiry; `acks=0`; older clients.
- More than one machine, the target scale, and runs of more than eight minutes.
