# The group coordinator

## Problem

8,000 groups commit offsets while brokers fail. A coordinator change must cause no rebalance, must
never return an offset older than the last acknowledged commit, and should cost no more than the
leader change itself. Kafka's new coordinator first reads its whole offsets partition, and relies on
key compaction to keep that short. Quorumlog's storage has no compaction.

Expiry and the order of commits were redesigned later ([offset-expiry-and-lag.md](offset-expiry-and-lag.md)), as was the timing of
assignments ([long-tasks.md](long-tasks.md)).

## Decisions

The alternatives below were rejected by reasoning. None was built or measured.

**Every replica applies the log.** `GroupStore` is a function of the records below the high
watermark. A new leader only builds member objects and deadlines from it. It answers once its high
watermark is current and its applied offset equals the log end.

**One record per request.** A commit is one columnar record keyed by topic id, so it is atomic and a
recreated topic inherits nothing. Kafka's record per partition exists for compaction.

**A classic rebalance writes two records,** one before the JoinGroup responses and one before the
SyncGroup responses. Kafka writes only the second, so its successor can issue a generation number
again. The first record costs one more replication round trip per rebalance. A leave is also
committed before it is acknowledged; otherwise a failover would restore the member, and its
partitions would be idle for a session timeout.

**A failed membership write is handled as a failover.** The leader's groups run ahead of the log.
When a write fails or times out, the partition drops them all, completes their parked requests, and
restores them when the log is fully applied. Undoing single changes would need a case for every
transition and for every unknown outcome. The price is that all groups of that partition are
unavailable while its log is stuck. A failed offset commit does not trigger this.

**A checkpoint names the offset that it describes.** Rewriting live offsets as ordinary records is
wrong: the leader knows only committed state, so the rewrite would land after, and overwrite, a
commit in flight. Pausing commits would add latency. Instead a checkpoint says "state below offset
N". Replicas that have their state skip it. A replica that starts from a trimmed log holds records
back until it has a complete checkpoint, then applies those from N on. The leader deletes below N
after it has applied the last chunk. A checkpoint is due after 1 MiB, or four times the previous
checkpoint's size if that is more.

**Expiry is a compare-and-set** on the log offset of the group's last activity, for the same race.
A group expires as a whole, and only without members. Kafka also expires single partitions.

**Timers.** A group has one timer at its earliest deadline, and a heartbeat only moves a deadline.
A partition has one timer for all pending writes. An empty group has no timer.

**KIP-848.** The target assignment is computed in the heartbeat that changes the group, and shares
its record, so the assignment epoch always equals the group epoch. Both assignors are idempotent, so
a new coordinator recomputes the targets instead of storing a hash of the topics. A commit with an
older member epoch is accepted if the member has given up no partition since. Topic patterns use
RE2/J, a dependency beyond the initial design, because `java.util.regex` can backtrack for an
unbounded time on the event loop.

**Transactions are refused in FindCoordinator.** The Java client hides the message of an
authorization error, and librdkafka is expected to retry any other error, so the code depends on
the request version. Only the Java side was run.

## Three findings of the independent check

**librdkafka reread its first records.** The first guess was one of our responses: a repeated assignment or an epoch bump. 700 members
on an idle cluster did not reproduce it. Pausing a random broker for up to 200 ms at a time did, and `debug=cgrp,consumer,fetch,topic`
showed the cause. A partition without a committed offset has a ListOffsets request in flight when a revocation arrives. librdkafka 2.14.1 pauses
and resumes all partitions, sends a second request, and on the outdated first response arms a 500 ms timer that nothing cancels. The timer
then resets a partition that is already being read. With `auto.offset.reset=latest` it would skip records instead.

Pairs of members joined new groups within 30 ms of each other, for 60 s per row, on a shared machine:

| Server | Members | Reread records |
|---|---|---|
| Quorumlog before | 1,464 | 66 |
| Kafka 4.4.0 with `group.consumer.assignment.interval.ms=0` | 1,368 | 102 |
| Kafka 4.4.0 with its default interval | 1,434 | 0 |
| Quorumlog with the hold | 976 | 0 |

So the defect is the client's, and Kafka hides it by computing targets at most once a second. `AssignmentHolds` is narrower: only a
member that gained a partition without a committed offset keeps its assignment for one second, so groups that have offsets converge as fast
as before. A ListOffsets request that takes more than a second, or a reset after OFFSET_OUT_OF_RANGE, can still meet a revocation.

**Sessions restarted at each coordinator change.** A write per heartbeat was ruled out. A wall-clock "last seen" would count the time
without a coordinator, and evict live members after an outage. `MemberSessions` writes accumulated silence instead, which costs nothing in a
healthy group. After a failover it costs one record a second per group until all members have been heard, and one per member that took
more than a second. These writes do not close the partition when they fail, and heartbeats do not wait for them.

**A late commit replaced a newer one.** `CommitOrder` compares the order in which connections were accepted. It does so per partition,
because librdkafka clients on one host share a default client id. It closes the connection instead of returning an error, because no error code
makes every client reconnect. A successor does not know the connections of earlier commits. Closing every connection older than its
leadership would be exact, but would cost clients with shared connections a reconnect at each failover, so it closes one only for a commit that
lowers the offset. The simulator's checker had allowed late commits and now rejects them.

## Measured

One run with 3 controllers and 3 brokers on loopback, on a busy shared 32-core machine, with
`offsets.checkpoint.interval.bytes=4096`. Ten groups of two Java 4.4 consumers (eager, cooperative,
static, KIP-848 by name and by pattern) read 600 records and called `commitSync` after each poll.
The broker that coordinated four of the groups was killed with SIGKILL midway.

| Groups | Rebalance callbacks | Failed commits | Records per group | Slowest commit per group |
|---|---|---|---|---|
| 4 whose coordinator was killed | 0 | 0 | 600 | 75 to 105 ms |
| the other 6 | 0 | 0 | 600 | 18 to 23 ms |

Commit throughput and CPU per commit were not measured.

## Limits

- Classic and KIP-848 members cannot share a group. It changes protocol only while it is empty.
- Checkpoints and assignments are computed on the event loop, in time proportional to their size.
- OffsetFetch does not check a KIP-848 member's epoch. DescribeGroups and ListGroups are not
  confirmed with the followers.
- A request that names a topic is resolved against the coordinator's metadata, which can briefly lag
  behind the topic's recreation.

## librdkafka after a coordinator change

librdkafka does not repeat an OffsetFetch that gets `NOT_COORDINATOR`, so its consumer never reads. `KAFKA_STORAGE_ERROR` makes it find the
coordinator again and retry. On a build that refused each group's first six requests, three consumers (2.0.2, and 2.14.1 with both group
protocols) read nothing in 15 s with the first error, and all read their record with the second. Closing the connection was not tried.

## Details of the rules in 0.9.0

**Suspect commits.** A commit is suspect if the same member or client has committed on a newer connection, or if its connection is older than the coordinator
and would replace an earlier coordinator's offset. A non-member's is also suspect if another connection has committed since its own was opened. The broker closes the connection of a member, or of any client but librdkafka that may have overtaken itself. The progress of an unnamed client, which may have a pool, is exempt. Any other suspect commit waits for [a probe](../docs/development/protocol-rules.md#committed-offsets).
