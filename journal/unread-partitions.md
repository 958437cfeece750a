# Groups that leave partitions unread

## Problem

Model-run tests had seen groups leave partitions unread for over 25 s under faults and topic deletions, and a closed Java member stay in its group for 45 s. None was diagnosed.

## Method

A model-run test drove three broker processes with eight groups: Java 4.4.0 and librdkafka 2.14.1, both group protocols, automatic commits and debug logs. Each round killed or paused a
broker for 1 to 4 s, added or closed a member of each group, and in some runs deleted and created one or two topics. Once all partitions accepted writes, each group had 25 s to read them all.

| Rounds with a group that missed the limit | Quorumlog with the coordinator of fe1d4cc6 | Kafka 4.4.0 |
|---|---|---|
| With recreated topics | 9 of 13 | 14 of 20, in two runs |
| Without | 1 of 56 | 1 of 35 |

With recreated topics, 31 of the 32 stalls on Quorumlog affected only those topics. All four kinds of group had such stalls on both systems.

## Causes

One stall of each kind was traced. None of these is in the coordinator, so nothing was changed.

| Client | What its log shows | On Kafka |
|---|---|---|
| librdkafka, both protocols | It notices the new topic id, but keeps the partition's leader epoch, and ignores the new topic's metadata at epoch 0 as outdated. Its fetches get `UNKNOWN_LEADER_EPOCH` | The same log message |
| Java, classic | After the recreation it commits the old topic's offset by name. The next owner adopts that offset's leader epoch, and ignores the metadata at epoch 0 | The same log message |
| librdkafka, classic | The leader assigns while the topic is absent, and does not rejoin when it returns. The group is stable without that topic | The same assignments |
| Java, `group.protocol=consumer`, once | `close` repeats its commit for its whole timeout of 30 s, just after a topic in that commit was recreated. It then has no time left for its leave request, which would explain the member that stayed for a session timeout | Not seen |
| librdkafka, once, without recreation | Its main thread stops logging as a broker is omitted from Metadata, 2.5 s after that broker became a leader. That matches the [known deadlock](bugs/librdkafka-deadlock-in-commit.md). No stacks were taken | Not seen |

The two stalls of Java `group.protocol=consumer` groups on recreated topics were not traced. Both groups were stable, and every partition had a live owner.

The first guess, from reading the code, was a revocation that a member never acknowledges for a deleted topic. No traced stall had that cause.

## Later changes

A recreated topic now [starts above its predecessor's leader epochs](bugs/recreated-topic-was-skipped.md), which removes the cause of the first two stalls. The rounds above were not repeated.

The commit of the old topic's offset was [fixed later](bugs/member-committed-deleted-topics-offset.md), and `PendingLeaves` now also repeats the failed leave of a member with `group.protocol=consumer`.
