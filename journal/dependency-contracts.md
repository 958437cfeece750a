# The code against its dependencies' contracts

A model read the code against the Kafka protocol, Netty's rules and Linux's file semantics, and tested each on real processes.
All runs shared a busy 32-core machine. The harnesses are not in the repository.

## The Kafka protocol

Tests with stock clients show that common paths work, but not where an answer differs. So a client generated from Kafka's message
schemas sent the same requests to Kafka 4.4.0 and to Quorumlog, each with one controller and three brokers, and compared the responses field by field.

| Area | Comparisons | Differed at first |
|---|---|---|
| Produce, Fetch, offsets, epochs and DeleteRecords, with size limits, timestamps and invalid batches | 296 | 82 |
| Topics, configurations, Metadata, elections and reassignments | 219 | 60 |
| Both group protocols in each state, and committed offsets | 319 | 73 |
| Credentials, quotas, ACL filters, and requests with three levels of rights | 183 | 24 |

Many differences were generated ids, the order of entries, or the harness. The voter changes were not compared. These were defects:

| Defect | Test |
|---|---|
| Timestamp limits were ignored. One record with a timestamp in microseconds would stop a partition's retention by time. | `ProduceTimestampTest.limitsTheTimestampOfEveryRecord` |
| LeaveGroup removed no member of a consumer group, so `removeMembersFromConsumerGroup` failed. | `ConsumerProtocolTest.administratorRemovesStaticAndDynamicMembers` |
| A replaced static member of one got `UNKNOWN_MEMBER_ID` instead of being fenced. | `staticMemberReturnsToItsPartitions` |
| After a revocation, a commit with the previous epoch failed for the partitions that the member had kept. | `acceptsCommitOfEarlierEpochForRetainedPartitionUntilMemberJoinsAgain` |
| Descriptions omitted the partitions that members held during a rebalance, and the slash before a host. | `describesPartitionsUnderTheirOwnerUntilTheyAreGivenUp`, `ClassicRebalanceTest` |
| Values such as `" 5 "` were described as they were set, brokers described no topic defaults, and a disk had no total size. | `ConfigApisTest`, `ClusterApisTest` |
| An empty list of assignments and an infinite quota were accepted. | `TopicApisTest`, `ConfigApisTest` |

A healthy cluster returns few retriable errors, so those were checked by reading. That found `KAFKA_STORAGE_ERROR` in Produce version 3,
which predates it, and `COORDINATOR_NOT_AVAILABLE` in InitProducerId, after which the Java producer looks for a transaction coordinator.

Kafka compares timestamps with the leader's clock. Here that would let one wrong clock fail writes with a final error, so a
batch is refused only if the peers' clocks agree. They were already exchanged for retention, and now also when a link opens.

The differences that remain and that a user can notice are in [docs/compatibility.md](../docs/compatibility.md#differences). The largest is that
a group cannot change its protocol member by member. The others concern requests that no stock client sends.

## A librdkafka consumer that hangs in a commit

The [independent check](independent-check.md#findings) saw this twice and took no stacks. The first guess was an error code in OffsetCommit.
430 members that committed synchronously during 197 kills and pauses of real brokers did not hang.

[librdkafka issue 5476](https://github.com/confluentinc/librdkafka/issues/5476) reports a lock order inversion while a client is destroyed. A
scripted pair of brokers reached it in a running client. Every 1.4 s one of them gained 48 partitions, answered no OffsetForLeaderEpoch, and lost them.

| Metadata after the loss | Consumers of 12 that hung within 90 s (librdkafka 2.14.1) |
|---|---|
| Omits the broker, as Kafka and Quorumlog do for a fenced one | 9, all in a synchronous commit |
| Still lists it | 0 |

The client retires the omitted broker, whose thread then waits for a partition's lock in `rd_kafka_toppar_forget_leader`. The main thread handles
the failed OffsetForLeaderEpoch and waits for the client's lock in `rd_kafka_metadata_refresh_topics`. That thread also runs commits, heartbeats and
the session timeout, which matches all three symptoms. [Stacks from a real cluster](bugs/librdkafka-deadlock-in-commit.md) later confirmed it.

So a correct answer triggers it, when a broker falls silent just as it gains leaderships. Fencing in 350 ms finds more requests still
pending than Kafka's 9 s would. Listing fenced brokers for librdkafka was rejected without being built: it would report dead brokers as live, and
a client would then wait its whole 60 s timeout for each such request, to avoid a rare hang after which the group continues without that member.

## Lost leave requests

Two librdkafka consumers shared each of six groups, with both protocols and a session timeout of 45 s. Their coordinator was frozen, one member of each group closed, and the
coordinator was killed a second later.

| Server | Until the other member had all partitions |
|---|---|
| Kafka 4.4.0 | 52.7 to 57.6 s |
| Quorumlog | 47.2 to 47.4 s |

A client does not repeat its leave, so both wait for the session timeout, and the 154 s of the independent check were three such waits in a row.
No server can do better safely: the new coordinator cannot tell a member that left from one that still consumes and has yet to find it.
Treating a closed connection as a leave would rebalance every group at each failover. An operator can now remove the member under either protocol.

## Netty

Only `runtime` counts references. A frame is valid during its callback, and other modules copy what they keep. Each allocation was followed
through close, failed handshakes, encoder exceptions, halts and moves between threads, and nothing was found. The senders that do not
check `isWritable` have one request or a window outstanding, or replace their connection after a timeout.

A modified build overwrote every buffer on release, and ran with paranoid leak detection and a periodic collection. A planted leak was reported.

| Run | Faults | Leaks |
|---|---|---|
| The librdkafka groups above, for 11 minutes | 197 | 0 |
| 550,542 checked records of 1 kB, and 1,529 connections that stopped reading, sent part of a frame or were reset | 10 | 0 |
| 1,064 such connections, with TLS for clients and nodes | 40 | 0 |
| The second run again with direct socket sends: 352,860 records and 1,728 connections | 10 | 0 |

In the last three, sockets were forced to move between threads every 300 to 600 ms. No checked record was corrupt.

The direct send, added after this review, at first assumed that a pipeline is complete when its connection is created. A client's TLS handler comes later, so
responses left unencrypted until `9358b66`.

## Linux

Storage, the metadata log, the identity file and the launcher were read for directory syncs, short transfers, preallocation and failed syncs. Nothing was found.
A system call trace of a new cluster under load, with frequent checkpoints, merges and snapshots, had 201 renames and 998 syncs:

- Each renamed file was synced before its rename, and its directory afterwards. The only write in between clears the first page of a recycled WAL file.
- Only `node.log`, `http-url`, `meta.properties` and `entries.synced` ended with unsynced writes. Recovery needs none of the first three, and the last is a lower bound.

With an injected `EIO` from `fdatasync` or `fsync`, or `ENOSPC` from a write, each of four nodes halted, and then restarted without damage.

One window remains. After a failed sync, recovery validates the last write from the page cache, and reads it again to rewrite it. If the
kernel evicts the page in between, old bytes are synced. Checksums then report damage, which peers repair.

## Ten mismatches from a model's design review

| Wrong assumption | Decision | Test |
|---|---|---|
| `TCP_KEEPIDLE` is the period of keep-alives. Later probes came every 75 s | The interval is set too. A connection ends after 12 unanswered probes | `SystemRuntimeTest` |
| `File.getUsableSpace` throws on an error. It returns 0, so a broker refused appends | A total size of 0 marks the error, and the last measurement stays in force. `FileStore` would throw, but fails in a chroot | `SystemDiskTest`, `FullDiskTest` |
| A read at the end of a file returns -1. With direct I/O, an unaligned position throws, which looked like a bad sector | A short read checks the size | `SystemDiskTest` |
| The software name identifies librdkafka. Karafka replaces it | The version, in which Karafka names the library, counts too. A binding that replaces both is still missed | `KcatTest` |
| Every Java consumer reads any number of empty Snappy chunks | They count towards the limit of 100 empty streams | `ConcatenatedStreamsTest` |
| An overwrite needs no space | No code changed: on a simulated copy-on-write disk, the WAL and the witness wait for space and lose nothing. `ENOSPC` from a sync still halts the node, because the kernel may have dropped the pages. No real btrfs or ZFS was tried | `FullDiskTest`, `SharedDiskTest` |
| Only the leaf's end of validity can break a reload | Both ends count, for the whole presented chain | `TlsReloadTest` |
| A thread without CPU time is blocked. It may be waiting for a core | The watchdog reads the state in procfs. `Thread.getState` reports a blocked system call as runnable | `LoopWatchdogTest`, `SystemRuntimeTest` |
| `String.hashCode` identifies a topic | [The name does](bugs/final-refusals-share-name-hash.md) | `FinalRefusalTest` |
| Produce ends at version 12 | Version 13 is served. A request with an unknown topic id waits as a whole for current metadata, because its rights and queues need the name | `ProduceByTopicIdTest` |

`DUPLICATE_SEQUENCE_NUMBER` stays, although Kafka no longer sends it: a sequence error in its place [can stall a Java producer](producer-retries.md#sends-that-never-completed).
