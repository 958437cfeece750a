# Independent check

A model-written check of the documented promises, by a model that wrote none of the code under test. Its harness is `testing/independent-check`
([how to run it](../docs/development/testing.md#the-independent-check)). The latest check comes first.

## The final check of 0.9.0 (2027-01-11, model-run)

This model-run check of commit e93fecc2 recorded clients' requests and responses on real processes under faults. Nothing acknowledged was lost, and no checker found a wrong answer. One of five random runs failed, on a needless rebalance.

Those runs had 266 faults: kills, pauses, stops, simulated power losses, network cuts, and old, empty, full or frozen disks. They included 140 voter changes, 54 clock steps, TLS and two disks per node. Two used stock clients (Java, librdkafka, kafka-python, KafkaJS), and three direct clients that also ask stale brokers. `quorumlog verify` passed with 30 faults and 548,855 records.

The brief's promises held on five controllers, five brokers and 2,507 partitions. Load is the shared 32-core machine's load average.

| Promise | Result | Load |
|---|---|---|
| No loss | 503 leaderships moved in 0.34 to 1.64 s | 68-76 |
| One leader | No deposed write acknowledged; refusal within 1.6 s | 44-76 |
| Metadata order | 233 entries equal on ten nodes | 56 |
| Takeover | Six, in 0.07 to 0.49 s; no leader moved | 69-74 |
| No majority | 2,458 writes without an error, the slowest in 41 ms; no election | 56-62 |

The random runs checked 87,467 stock records, 55,952 direct batches, 7,345 committed transactions, 14,575 direct offset commits, 1,614 scans of compacted logs and 933 acknowledged configuration changes. Earlier checkers missed a lost configuration change, so each change now sets keys that nothing overwrites. The checkers detected 30 of 30 injected violations.

**The failure.** After three of four brokers were killed at once, a Java classic group rebalanced for 2.4 s, and five commits failed. Such a rebalance recurred in 2 of 20 rounds. The client's log suggests that its rebootstrap had cleared its metadata. Kafka was not compared. Also unexplained: librdkafka got `INVALID_TXN_STATE` and `_INCONSISTENT` once each, in transactions that stalled during faults and stayed atomic.

**Not checked:** later commits, including the controller change be77f97f; full size, real power loss, slow networks, several faulty disks at once, expiry by retention, memory limits, tiered storage, upgrades, backups, operator commands, SASL, ACLs, quotas, old clients and connectors.

**Earlier reproductions.** All 231 scripts ran on fa85db1f, and 223 held. Those of restores ran again on the last code, with the same results. Three show open bugs: a restore that leaves out a newer node, twice, and librdkafka's admin client. One needs a rollback of a failed disk's broker by 0.8.0's tool,
and one expects a success that Kafka refuses too. Two no longer compile against the registration's new field: an adapted copy of one holds, and the other's setup exceeds the metadata limit. The product refuses the last one's setup.

## The final check of 0.8.0 (2027-01-10, model-run)

No run found a violation. It tested `4f30ac10`, and then `c373869a`, which gives high watermarks their own sync again. **No run covers `4f62b50b`** (queued ISR requests) or a later commit.

### Faults at 60,000 records/s

`bench -w standard --warmup 10 --duration 10 --faults kill-broker,kill-controller,kill-rack --repeat 1` ran on a dedicated 32-core machine, with three racks and a pre-touched 6 GiB G1 heap for the generator.
These are all the runs. Each passed, without a failed send, a shed record or a rebalance. Times are in ms.

| Commit | Seed | Acknowledged | Broker: writable, producer stall, consumer stall | Controller: metadata change | Rack: writable, producer stall, consumer stall |
|---|---|---|---|---|---|
| `4f30ac10` | 99340917 | 2,754,454 | 81, 334, 339 | 46 | 180, 336, **1,640** |
| `4f30ac10` | 871186604 | 2,803,862 | 114, 766, 757 | 46 | 155, 343, 488 |
| `4f30ac10` | 208983533 | 2,841,641 | 112, 515, 514 | 53 | 178, 324, 817 |
| `4f30ac10` | 2476576 | 2,780,111 | 134, 479, 491 | 49 | 147, 395, 831 |
| `4f30ac10` | 716258899 | 2,854,970 | 84, 475, 473 | 56 | 120, 446, 820 |
| `4f30ac10` | 127501190 | 2,625,149 | 95, 404, 400 | 47 | 160, 332, **3,536** |
| `c373869a` | 642987913 | 2,832,214 | 141, 557, 571 | 67 | 163, 541, 828 |
| `c373869a` | 947619569 | 2,839,099 | 116, 454, 473 | 47 | 140, 465, 969 |

The two long consumer stalls were not diagnosed. They exceed the back-off that the known issues give for a Java consumer.

### Promises

These runs, except the simulator's, were at `4f30ac10`, on four to eight cores of a machine with load averages of up to 131.

| Promise | `bin/independent-check`, seed 8400001, 83 faults | `verify`, seed 8400007, 7 faults |
|---|---|---|
| An acknowledged record is not lost, duplicated or reordered, and groups read it | 286,030 records | 98,976 records |
| One leader per epoch, and a deposed one refuses writes | 87,085 cases | 1,618 refused writes |
| Metadata changes are durable and ordered | 1,097 listings | 81 changes |
| A new controller serves within 1 s, and no leader moves | 4 cases, at most 0.57 s; 1 check of leaders | 2 cases, at most 0.51 s |
| Without a majority, metadata does not change and leaders serve | 1 outage | 1 outage |
| Partitions are writable within seconds of a fault | 18 cases, at most 1.22 s | Not checked |
| Committed offsets are never stale | 4,517 reads | 3,258 reads |
| Transactions are atomic | Not checked | 524 committed, 87 aborted, 11 unknown |
| The cluster recovers without an operator | 34 cases | 7 cases |

The first harness's checks were read, and its self-test rejected all 41 edited histories.

- **Upgrade from 0.7.0:** `verify --upgrade-from`, seed 8400006, with three controllers and three brokers: 342,202 records through 18 restarts and 7 broker kills, and no failed send. It had no controller fault.
- **Simulated:** seeds 8400000 to 8400199 passed at `c373869a`.
- **The archive** of `4f30ac10`, outside any checkout: `demo` verified 28,691 records, and the README's four cluster commands worked as printed. `bin/maven` is not in the archive, although its README names it.
- **Runs without a verdict:** `verify` with seed 8400002 recovered from all 30 kinds of fault, but was terminated by mistake while it wrote its history. An upgrade with seed 8400003 and a sweep of the same
  simulator seeds at `4f30ac10` were stopped for lack of CPU time. Seeds 8400004 and 8400005 did not start, on a machine without `nft`.

**Not exercised:** the design size, power losses that drop unsynced writes, `verify --operations`, tiered storage and TLS.

## The check of transactions, slow brokers and storage in 0.8.0 (2027-01-10, model-run)

No acknowledged record was lost or duplicated outside `recover`. One new outage was found, and is open: [after `recover`, a pending offset can block its group](bugs/pending-offset-without-marker.md).
All processes shared four busy cores with a simulator sweep, and the data was on tmpfs, so no time here is a measurement. The scripts were temporary, and are not in the repository.

### Transactions

| Promise | Check | Result |
|---|---|---|
| Records take effect together and once; no aborted one is read; a fenced member sends no offsets | Random faults, below | Held |
| A later commit includes no aborted transaction after `recover` | 48 librdkafka producers at `f900aad8`: plain and compacted topics, four histories, six endings. The elected replica had been rebuilt while the transactions were open | Held for 46. The other two are the documented case of an id's first transaction |
| A transaction that is open and complete survives `recover` | Eight of those | Held, with their offsets |
| No aborted offset takes effect | The other 40 | **Their groups could not read that offset at all** |
| The producer's next batch aborts a hanging transaction | The same run | A restarted producer's batch got `INVALID_TXN_STATE` instead, and its next marker ended the transaction. The manual now says so |

After `recover`, the 16 producers whose acknowledged batches it had lost got the fatal `OUT_OF_ORDER_SEQUENCE_NUMBER` in their next transaction.

The previous check's fatal `INVALID_TXN_STATE` was staged: librdkafka 2.14 sends AddPartitionsToTxn into a cut link, its records time out, and it aborts. Kafka 4.4.0 gives the same error.
That the earlier run had this cause is inferred.

In the random runs, Java 4.4, Java 3.9.1 and librdkafka wrote transactions of small and 60 kB records to plain, compacted and expiring topics, and two Java members copied one topic exactly once.
Two librdkafka consumers read live, one with `client.rack`. Two partitions moved before each fault, and usually one broker was throttled by pauses or a rate limit.
The faults were kills of one, two or all nodes, an emptied disk, cuts, and pauses of a broker or a client. The copy had to be a prefix of its source, and was at most 14 records short.

| Commit | Faults | Committed, aborted and unknown transactions | Live reads | Violations |
|---|---|---|---|---|
| `f900aad8` | 16 | 627, 348, 0 | 15,048 | None |
| `f900aad8` | 10 | 219, 138, 4 | 5,256 | None |
| `7608f427` | 19 | 706, 365, 1 | 16,944 | None |

### Slow brokers, at `e91f5c65`

Five brokers took small probes and 2 MB/s of bulk records. All 29,698 acknowledged probes were at their offsets.

| Promise | Result |
|---|---|
| A slow broker loses its leaderships and ISRs in 2 to 3 s | 1.9 s with pauses of 230 ms, and 2.4 s with too little bandwidth. **Pauses of 120 ms, for 83% of the time, were not detected in 30 s**: a pause counts only beyond 125 ms. The manual now gives the limit |
| It rejoins at once if another member fails | After 0.2 s where the ISR needed it |
| It recovers after 5 s | After 5.4 and 5.5 s. Its leaderships returned 2 to 3 s later |
| One without enough throughput delays writes for up to 10 s | 10.0 and 10.8 s, while it was in no ISR |
| A frozen broker with earlier pauses is fenced within about a second | 1.1 s. One partition's writes stalled for 2.1 s |
| A returning broker that is behind stalls no writes | It joined its ISRs over 30 s, and the longest stall was 1.3 s |

The rule ends easily in a small cluster. One crash beside one slow broker of five exceeds a third, which released the slow one and counts as its recovery.
After that and a real recovery, it was not avoided again in 28 s of pauses, during which a second broker was throttled for 8 s. That agrees with the manual.

### Storage, at `7608f427`

An idempotent librdkafka producer wrote 3.0 GB in 10,134 records of 16 bytes to 4 MiB, through 11 moves and faults: kills of one or all brokers, cut links and rate limits. A live consumer read each once, in order and with its checksum.
Another reread the backlog every 8 s, and got 24,345 correct records. It skipped offsets 21 times, presumably where retention overtook it, which was not verified.

### Simulated

No seed failed: 100 from 8100000 at `e91f5c65`, 360 from 8101000 at `f900aad8`, and 180 from 8102000 at `7608f427`.

**Not exercised:** steal time, the budgets of more than five machines, the loss of a rack, added network latency, power losses, Java clients across `recover`, and clients other than Java and librdkafka.

## The check of shared clusters and bucket ownership in 0.8.0 (2027-01-10, model-run)

No acknowledged record was lost, duplicated or changed. [Two defects of OAuth logins](bugs/jwks-outage-stops-valid-tokens.md) were fixed, and the manual gained five limits that it had omitted.
The nodes were real processes on four busy cores, with SeaweedFS and a mock of a token issuer, so no time here is a measurement. The scripts were temporary, and are not in the repository.

### Promises, at `75842ecd`

| Promise | Cases | Result |
|---|---|---|
| Only a signed, current token of the issuer and audience is accepted | 22 valid and invalid tokens | Holds |
| Previous keys stay valid while the JWKS URL fails | Status 500, no response, 16 bytes per second; a rotation during an outage | **Broken by the slow response.** The rotation gave an authentication error. Both are fixed |
| Keys are fetched once they are an hour old | One failed fetch, with an interval of 8 s | A failure also starts the interval again, so a removed key stays valid for it. Now documented |
| Failed authentications are logged | Five tokens with an unknown key, and a healthy issuer | Four only closed the connection, and counted `security.jwks_unavailable`. That lets a client survive a rotation. Now documented |
| Each change has one audit line, without secrets | Kafka's tools, librdkafka and `balancer`; 9,000 ACLs in one request; a client id that imitates a line; no quorum | Holds. `delete_offsets` names the group, but not the topics. The manual now says that the log level applies, which was not tested |
| `delete.topic.enable=false` | A super user, with Java, librdkafka and version 1 of the API | Holds |
| `request_percentage` and `controller_mutation_rate` | Single, pipelined and reconnecting clients; automatic creation | **A client that reconnects escapes:** 1,185 requests per second instead of 4. So do mutations with an old API version. Now documented |
| Connection rates | 30 connecting threads at a rate of 10; kcat and a broker's restart at a rate of 1 | Holds: 60 connections in 5 s, and waits of at most 1 s |
| HTTP passwords and TLS | 13 paths; a rotated, empty and short password; three invalid configurations; a rolling restart that enables both | Holds. Eight stalled handshakes delayed `/health/live` by 5 s, and with 40 it failed. Now documented |
| Level 7 | An upgrade from 0.7.0, a mixed cluster, a rollback, and the raise, with TLS and a tiered topic | The new quotas are refused by name. OAuth, the audit log and the HTTP keys work. The first claim follows the raise |
| Only the owner changes a bucket | A copy at other addresses starts first, deletes a topic and fails over; it takes over, and the former owner returns; a restore in place; controller crashes while the store is paused. At `3613ef63`: a snapshot of running nodes with DeleteRecords, and a copy under another prefix | Holds. Each cluster read exactly its own records of the checked topic |

The bucket's cases ran with a task interval of 1 s, so "uploads resume within a minute" was not tested. `cluster start` stops a copy of running nodes again after its timeout, since they do not serve before `confirm-stopped`. The check used `start-node`.

### Under load

Sessions lasted 4 s. Java 4.4 (OAuth) and 3.9.1, librdkafka 2.14, KafkaJS and Sarama produced, four groups read, and a transactional Java loop copied the topic. One client created topics throughout.
After a period of tight quotas, nine nodes were killed or paused in turn, while the JWKS server failed, hung and rotated its key.

| Commit | Seed | Acknowledged records | Lost, duplicated or changed | Transactional copy | Created topics with exactly one audit line |
|---|---|---|---|---|---|
| `75842ecd` | 1 | 23,609 | None | Not judged: at 18,375 of 22,723 records when the script ended, none twice | 461 of 461 |
| `3613ef63` | 2 | 24,106 | None | Exact | 475 of 475 |

Every group read every record. The loop was restarted once in seed 1, after its 12 s token had expired during its start. In seed 2 it was restarted after an old producer epoch and after an unknown member id. The quotas and the
JWKS outage probably exceeded its timeouts, which was not traced. In seed 1 the KafkaJS producer exited, because it takes a broker's crash during a SCRAM exchange for a wrong password.

Run alone, only Sarama 1.22.1 let sessions expire: it reconnects instead of authenticating again. KafkaJS authenticates before each request if a session lasts less than 10 s.

**Not exercised:** a JWKS over HTTPS or behind a hanging DNS server, librdkafka with OAuth, the audit result `unknown`, a stalled log output, certificate renewal on the HTTP port, `recover-metadata` with claims, and a copy with its original's addresses.

## The check of the data-loss fixes in 0.7.0 (2027-01-10, model-run)

One wrong result was found: [after `recover`, a later commit made an aborted transaction readable](bugs/later-commit-includes-aborted-transaction.md). It is fixed for `transaction.version=2`, and open for the original protocol.
Nothing else broke a promise. All nodes of a run shared four cores at load averages of 37 to 97, so no time here is a measurement. The scripts were temporary, and are not in the repository.

### Earlier reproductions, at `2f482bdf`

| Case | Result |
|---|---|
| An unclean election outside a cut-off ISR | The election does not succeed, so the script stops. The staged case below showed the refusal's text. `HandoverTest.electsOutsideUnregisteredIsrOnlyAfterConfirmation` covers it |
| A name is reused while its leader is suspended or cut off (two scripts) | `POLICY_VIOLATION` in the first round, as intended. `HandoverTest.releasesNameOnceTheOldReplicasReconnect` covers it |
| The nine outages, such as a rack's loss at 600,000 partitions | All hold |
| A rebuild of 5,000 producers in each of 500 partitions, at 512 MiB | Holds |
| A segment rewrite beside a damaged block | The script no longer causes a rewrite, and does again with `log.wal.bypass.bytes` raised. With 20 kB records all 31 stayed readable. `DamageIsolationTest.rewriteKeepsNeighborsOfDamagedBlockAndReportsIt` covers it |

With its original 10-byte records, that last script read 0 of 31. All three replicas' wrong bytes were then in one segment, and the 31 records fit one block. The guarantees exclude damage to the same block of every replica,
but a 32 KiB block can hold a long period of a slow partition.

### Staged cases, at `2f482bdf`

Nodes had one or two disks, and the object store was a local mock. librdkafka 2.14 wrote transactions, a third of them aborted, to plain, compacted and tiered topics.

| Case | Result |
|---|---|
| `recover` against a cut-off ISR on second disks: after a move, a lower min ISR, unregistration, a controller restart, and `confirm-stopped` of only the first disk | No election while the old leader acknowledged. After its stop, each committed record was in the log, on a former replica's disk or in the bucket |
| A name's reuse against a cut-off sole replica, also by automatic creation | Refused. Afterwards the new tiered topic served none of the old records |
| A topic is recreated during a transaction that has sent offsets | The new topic got neither the records nor the offset |
| Retention is raised while tiered leaders are cut off, but reach the store | Nothing was deleted |
| `recover-metadata` without any broker's metadata, after moves, creations and a switch to tiering | All records were readable, also remote ones and after another move. Such a topic comes back with `remote.storage.enable=false` |
| Retries after compaction, retention and upload, through three moves, one to a single replica | Original offsets, and nothing stored twice. A producer that looks like KafkaJS was refused where its batch was gone |
| `safe-to-stop` with a stopped or paused second disk elsewhere; an ISR on two disks of one node | The stop and the write were refused |
| DescribeGroups, ListGroups and OffsetFetch at a cut-off coordinator | Errors, and no stale answer |
| `remove-node` races with a topic's creation on that broker, four times, at `483d2c4c` | Either the removal or the creation was refused |
| `recover` elects a replica that lacks an abort marker | **The aborted records became readable** |

The retry script failed three times by its own errors: the broker took its connection for KafkaJS, also where it was meant to be Sarama.

### Random faults

Three partitions moved before each fault: a kill of one, two or all nodes, a pause, a cut, or an emptied second disk. One name was deleted, created and written through every node in a loop.
The check required each committed record once at its offset, no aborted one, all or nothing of an unknown outcome, and the same records in a group's live reads.

| Commit | Seed | Faults | Transactions | Acknowledged records with unique keys | Reuses of the name, and refusals | Violations |
|---|---|---|---|---|---|---|
| `2f482bdf` | 1 | 29 | 1,715 | 13,691 | 336, 6 | None |
| `483d2c4c` | 2 | 27 | 1,300 | 10,374 | 244, 9 | None |

In seed 1 the topic with retention was read too late to require any record. In seed 2 a producer got the fatal `INVALID_TXN_STATE` from EndTxn. The counts of outcomes suggest an abort whose AddPartitionsToTxn had never arrived. It was not traced.

**Not exercised:** the migration page, `rolling-restart`, quotas, Java clients in the staged cases, and power losses. `bench -w standard` at a tenth of its rate overloaded the four cores:
its first broker kill stalled writes for 45 s, and the run was ended after 330 s without a verdict.

### Tests that changed since `fe1d4cc6`

| Test | Judgement |
|---|---|
| `RepairMemoryTest` | As strict. The same byte bound holds per half round trip, in five phases |
| `BalancerLimitsTest` | As strict. The same limit holds for three times as long, and an expected failure now passes |
| `SequenceReuseTest` | Valid. A KafkaJS batch that cannot be compared is now refused, as the manual says, and the test requires that nothing is stored |
| `RandomHistory` | It generates more shapes, and its model follows each partition of a grouped change |
| `LostMetadataTest` | Valid. Its cases run with and without the brokers' metadata. Six moved to `BrokerWithoutMetadataTest`, and two went with the outdated commit bound that they tested |
| `FrozenBrokerOperationsTest` | As strict. The dropped parameter named a call that the check no longer makes. An omitted broker is now an error |
| `RecoveryRun` | Valid. A record in the bucket counts as saved only if an operator has intervened since its acknowledgement |
| `IncompleteCheckpointTest` | One trim per 1,500 commits is required on average instead of in the first 1,500, and at least ten are verified instead of one. Accepted |
| `ModelRun` | **Looser than needed.** The bound on the recovered high watermark was relaxed for open segments, but in every run at the latest level. `recoversNoLaterHighWatermarkWithoutOpenSegments` has the exact bound again |
| The replay of `DELETED_BATCH` | **It had no test.** `DeletedBatchReplayTest` encodes the entries, and follows them through replay, a checkpoint and a copy. It found no defect |
| `RecordChecker` | **[It took a gap for an expiry](bugs/benchmark-lost-records-counted-as-expired.md).** Fixed. A run in which 219,709 records really expired, under both drivers, had no violation |

## The check of 0.6.0 (2027-01-10, model-run)

In eight runs with 1,966,090 acknowledged records and 852 faults, no record was lost, stored twice or read wrongly, and no offset query was stale. Staged cases found two
wrong results and two outages. Transactions were not part of this check. Load averages were 44 to 145, so no time here is a measurement of speed.

### What was added

The harness ran with `--small-limits` and a temporary extension, which is not in the repository.

| Subject | Clients or faults | Check |
|---|---|---|
| Follower reads | Java and librdkafka consumers with `client.rack`, and single Fetch requests to every broker | Every record is read, without a gap |
| State snapshots | Producers that resend old batches to topics with compaction, `retention.ms` or `retention.bytes`, during moves to 1 to 3 replicas and rebuilds | One offset per batch, and no sequence error |
| Segment classes | A topic whose retention changes every 11 s | No record is removed early |
| Backlog reads, damage ranges | Three readers that replay 1 MB/s, while segments of running brokers in two racks are overwritten | Checksums, values and offsets |
| Reused names | One topic that is created, written through every broker and deleted in a loop | It holds only its own records and committed offsets |
| Watchdog | Pauses of 0.55 to 2.5 s, of one to six brokers | The existing checks |
| `recover-metadata` | Controllers wiped or restored during moves; one broker absent, wiped or behind | The existing checks |
| Upgrade | `fe1d4cc6`, level 5 under faults, back to `fe1d4cc6`, and the raise during faults | The existing checks |

| Commit | Seed | Emphasis | Acknowledged records | Faults | Violations |
|---|---|---|---|---|---|
| `7c8a3a49` | 101 | Pauses, moves, recoveries | 236,065 | 80 | None |
| `f2123889` | 102 | Upgrade | 196,882 | 73 | 3 |
| `f2123889` | 103 | `recover-metadata` | 158,482 | 89 | None |
| `28fdea40` | 104 | Disk faults | 355,043 | 97 | Probably 3 |
| `d9f10467` | 105 | Overwritten segments | 227,466 | 248 | Probably 3 |
| `f0e7f002` | 106 | Power losses on loop disks | 301,714 | 80 | 5 |
| `91609cd1` | 107 | Upgrade, backlog | 325,658 | 136 | None |
| `cfa5fb89` | 108 | Broker faults, backlog | 164,780 | 49 | None |

The simulator passed 400 new seeds at `28fdea40`, 150 of the `recovery` profile at `f0e7f002`, and 150 at `cfa5fb89`. At `7c8a3a49` five seeds failed `ProducerAgreement`.
They pass since `2ff0fbc0`, which relaxed that check and the promise for trimmed logs at level 5.

### Findings

1. **A name that was deleted at level 5 could be reused at level 6,** while its cut-off ISR ran. Both leaders acknowledged 20 of 20 writes. The raise is now refused while such a broker
   is registered. It remains possible if the brokers were unregistered at level 5.
2. **`recover-metadata` undid a DeleteRecords that had emptied a log.** A former leader with a longer, uncommitted tail was elected. `LostMetadataTest` has the case.
3. **librdkafka consumers with `client.rack` stopped reading a partition whose follower became its leader.** They kept asking the former leader. A staged restart showed it
   in the first round of two runs, and in none of 12 rounds at `91609cd1`, which redirects them.
4. **`REBOOTSTRAP_REQUIRED` stopped Java producers on healthy partitions when a rack lost its network.** With both bootstrap servers in that rack, 7 of 8 wrote nothing for the 85 s observed.
   With one in it, 4 of 8 stalled for 30 s. At `fe1d4cc6` those partitions stalled for 0.7 s. It is now off by default.
5. **A librdkafka consumer with `group.protocol=consumer` hung for the rest of a run. Open.** It looks like
   [the client's deadlock](dependency-contracts.md#a-librdkafka-consumer-that-hangs-in-a-commit) again, and again no stacks were taken.
   A later attempt did not reproduce it: 24 such members committed synchronously on 96 partitions through 26 rounds in 7 minutes, which killed one broker, two within 300 ms, or all nodes. None paused a broker, which the known deadlock needs.

**Errors of the extension.** In seed 101 it read a recreated topic with a single Fetch, and took three short responses for missing records. It now reads to the end offset, and later runs passed.
In seed 104 it expected groups to read a topic to which they did not subscribe. That history passes the corrected check.

## The check of the second release

No acknowledged or read record, offset commit or topic change was lost, and no offset query was stale. Two bugs in a
cut-off leader were found and fixed. One librdkafka consumer hung, for a reason that is not proven. [A repetition](#repeated-on-the-frozen-code) with damaged files found retries that were stored twice, which is fixed too.

### What is checked

| Promise | Check on the recorded history |
|---|---|
| No acknowledged or read record is lost, with `acks=1` too | Each is at its offset in three final reads, with each replica in turn as the preferred leader. The logs have no gap and no unsent record. |
| One leader per epoch; a deposed leader acknowledges nothing | Acknowledgements and Metadata name one broker per epoch. A write gets an offset above all that were acknowledged or read before it was sent. |
| A cut-off leader stops within 2 s | It then answers no write, offset query or empty fetch, and does not name itself. Both consumers read from its successor. |
| Metadata changes are durable and ordered | A broker that lists a topic shows every change that was acknowledged before that topic's creation. At the end all brokers show all changes. |
| A new controller serves within 1 s, and no leader moves | The time to a new topic, also when a restarted controller completes a bare majority while a rack is down |
| Without a majority, nothing changes and leaders serve | No topic change is acknowledged, and writes are. |
| Leaderships move within seconds; a replica with a proof leads | Six probed partitions acknowledge a write within 8 s. |
| Idempotent records are stored once and in order | Sequences rise in each log, at the offsets that the client was given. |
| Start, end and committed offsets are never stale | Each answer is compared with what was acknowledged before the request. |
| The cluster recovers | After each scenario every ISR refills and every node is ready. No node exits, no client fails, and both groups read every record. |

`--self-test` shows that the 19 checks accept a valid history and reject 31 edited ones.

### Runs

The nodes shared a 32-vCPU machine with other work, at load averages of 27 to 109. A fault is one action, such as a kill, a cut or a disk replacement, on one or more nodes.

| Commit | Seed | Acknowledged records | Faults | Violations |
|---|---|---|---|---|
| `076d13e2` | 4101 | 150,827 | 118 | 1 |
| `eceb65c1` | 4103 | 280,798 | 235 | 1, 3 |
| `eceb65c1` | 4104 | 188,613 | 260 | None |
| `1b6744c8` | 5201 | 186,486 | 111 | 2 |
| `1b6744c8` | 5202 | 153,166 | 92 | None |
| `1b6744c8` | 5203 | 20,897 | 5 | 2, which it was written to reproduce |
| `f2240c3e` | 5204 | 67,463 | 29 | None |

As a control, the harness ran against 0.1.0 (`0d59a36`, seed 4102, 14 faults). It reported three known faults of that release: 39 acknowledged records were
lost after the rollback of two replicas, and partitions stayed unwritable for 30 s both under a partial cut and after three clean shutdowns.

| Fault, in the first five runs | Until | Trials | Longest, s |
|---|---|---|---|
| The active controller fails or is cut off | A new topic | 9 | 0.47 |
| A controller starts while a rack is down | A new topic | 5 | 0.16 |
| All nodes fail, and all but one rack start | A new topic | 13 | 1.01 |
| A broker or a rack fails | A write to each partition | 8 | 1.51 |
| A follower is killed while two brokers reach only some controllers | The same | 8 | 0.59 |
| Three replicas stop in turn, and the first two start | The same | 3 | 1.61 |

After a start the time counts from when the harness found `/health/live` answering, and after a cut from when the last rule was installed. Both can be late.

### Violations

1. **A deposed leader named itself in the first Metadata response of each connection. Fixed in `5892bc31`.** It was cut off together with a follower, and
   did so for the whole cut. That follower still names it, which the guarantees now say.
2. **A leader without confirmation answered Fetch with no records and no error, if the records were not in memory. Fixed in `f2240c3e`.** `DiskReads` skipped
   the read because the replica was not serving. A lagging consumer would have stayed on the deposed leader. It showed because that broker had
   just restarted. `read_old_records_from_isolated_leader` reproduced it in 2 of 2 trials. After the fix, the records were returned in 3 of 3.
3. **A librdkafka consumer with `group.protocol=consumer` hung for the rest of a run. Open.** Three seconds after a power loss of all nodes it stopped committing and
   following leader changes, and it never closed. The classic consumer continued. This matches [the client's deadlock](dependency-contracts.md#a-librdkafka-consumer-that-hangs-in-a-commit),
   but no stacks were taken, and a run with many such restarts did not reproduce it.

**An error of the harness.** The check of committed offsets first required the highest acknowledged offset, and failed 22 times in seeds 4103 and 4104. After a coordinator change
librdkafka had resent an older commit behind a newer one, and OffsetFetch returned the last acknowledged one, as promised. The check now orders commits by acknowledgement, and
both histories pass it. For the direct client, whose offsets only rise, it is unchanged.

**Not exercised:** the loss of unsynced writes, damaged files, wrong clocks, the Java client, groups of several members, retention, compaction, voter changes, TLS, and the design size.

### Review of changed tests

The assertions and checkers that changed since `0d59a36` were compared with their predecessors. Most changes follow a changed promise that the changelog names.
Five did not, and were corrected: the model runs with `partition.recovery.wait.ms`, an exact list in `ConfigApisTest`, a bound in `MovePlannerTest`, a restarted
follower that stays slow, and a changelog entry for metadata that brokers no longer sync before an acknowledgement. A second model, which had written none of them, then judged the remaining ones.

| Test | Change | Judgement |
|---|---|---|
| `AvailabilityRule` | It exempted an added replica that cannot reach the leader | Not valid: it hid an outage. The exemption is removed and [the fault is fixed](leader-authority.md#a-leader-without-followers-kept-its-partition). The rule still asks nothing of two replicas that both may lack records. That correction is the second model's own. |
| `FencingTest` | The failback after a pause may take 10 s instead of 2 s | Valid: the product waits on purpose after a stall, and the test bounds the wait from both sides. But no test kept the 2 s for a broker that had not stalled. `restoresLeadershipPromptlyToBrokerThatWasOnlyCutOff` does. |
| `BalancerConvergenceTest` | 1.35 instead of 1.25 times the ideal number of leaders | Looser than needed, and e21a5e00 gave no reason. The three cases reach 1.25, 1.23 and 1.01. The bound is 1.25 again, but now inclusive, because the first case meets it exactly. That case is sensitive: with a copy backlog of four intervals instead of three, and one more interval of report lifetime, it reached 1.35. |
| `DiskFailureTest` | The other two disks are wiped before the failed start instead of after it | As strict about the failed start: only its disk has the records. The first order had passed because the start failed before the broker was fenced. It is back as a second test, which requires that no leader is elected and that an operator's election loses nothing. |
| `OffsetRegister` | It replaced the offset checks of the simulator and of the fault tester | As strict. It agreed with the simulator's former check on all 5.6 million histories of one client with up to nine operations and rising offsets. By reading, it rejects whatever the fault tester's check did for such offsets, and also a read that goes back behind an earlier read. |
| This check's commit rule | A lower offset is accepted if a later commit had it | The reason is valid: the promise is the last commit, not the highest. But *any* later commit excused a stale answer, and a consumer that resumes from a lost commit may well repeat an offset. Now only commits up to the first acknowledgement after the query count. The self-test has that case; no real run has used the new rule yet. |
| `TakeoverMonitor` | It takes a controller with a cut link to a broker as faulty | A gap: no seed bounded a change under those cuts, or a fencing beside late brokers. `ControllerCutCheck` and `FencingTimeCheck` do. The second [found a fault](bugs.md) in 19 of its first 120 seeds, and catches the mutant `shared-session-timeout` in 3 of 3. |
| `BalancerScenarioTest` | Replaced by the second model: the busiest broker must end at the documented 135% of the mean load or less, instead of the topic having five leaders | The test was wrong. On a changed schedule the balancer stopped with four leaders and loads of 68 to 123%, as documented: a follower costs 0.6 of a leader here. Five leaders were not sufficient either, since one of them could lead eight partitions. Five other seeds end with five or six. A first bound of 125% failed on one of them, whose six leaders leave a broker at 132%. |
| `PersistentFaults` | Unchanged: at most one restart in a round | It excused a wait that ended when crashed brokers gained a proof. Removed. |

### Repeated on the frozen code

A third model, which had written none of the code, extended the harness and ran it with new seeds. It found one violation and one mismatch with Netty, and [fixed both](bugs.md#found-by-the-independent-check-of-d2bcc586).
No other model has reviewed those two fixes.

| Added | Check or purpose |
|---|---|
| Thousands of idempotent producers that resend old batches | One of the last five gets its original offset, an older one that or `DUPLICATE_SEQUENCE_NUMBER`, and none is stored twice. |
| Fetches of many partitions at random old offsets, with random size limits | Each returns what the final log has at that offset. |
| A compacted topic with tombstones | Each key ends with its last value in all three final reads. |
| All brokers restart in turn | Neither group loses a partition. |
| Scenarios | A leader that reaches no replica; a failover while a standby loads; two wiped replicas right after the third entered the ISR; damaged files; lost producer files; voter changes during a failover; throttled brokers |
| `--small-limits` | Producers are evicted, and logs are checkpointed, merged, scrubbed and read from disk within minutes. |
| `--loop-disks` | A power loss shuts down the node's ext4 file system without a flush. |

The self-test now has 23 checks and 41 edited histories. Load averages were 29 to 139 on 32 vCPUs. All runs but the first used `--small-limits`, and all but the first and 8816 `--loop-disks`.

| Code | Seed | Minutes | Distinct acknowledged records | Faults | Findings |
|---|---|---|---|---|---|
| `d2bcc586`, harness unchanged | 8811 | 12 | 285,211 | 188 | None |
| `d2bcc586` | 8812, 8813 | 1, 2 | Not checked | | 2. Both were aborted for errors of the harness: this kernel has no netem, and other nodes' mount namespaces kept a shut-down file system in use. |
| `d2bcc586` | 8814 | 7 | 331,135 | 110 | Its logs showed the cause of 1. |
| `bf44e0b9` | 8815 | 14 | 588,456 | 247 | None |
| `333220ac` | 8816, aimed at 1 | 2 | 86,410 | 1 | 1. The same seed passed with a first version of the fix. |
| `ce0a7991` without `7d6f2faa` | 8817 | 9 | 432,885 | 166 | None |
| `f527c3aa` | 8818 | 4 | 221,437 | 64 | 3 |

1. **A broker that had lost both copies of its producer files stored 178 retries twice. Fixed in `ce0a7991`.** Two other replicas were intact. A replica that is alone in its ISR
   still forgets those producers. No scrub reads these files, so the loss is found only by a lookup, a merge or a compaction.
2. **One controller takeover took 1.34 s, at a load average of 125.** The active controller was paused while one standby was down and the one that completed the majority was loading. That one logged tasks
   of 435 and 172 ms with at most 52 and 19 ms of CPU time, and missed the first round of votes. The successor was active after 0.90 s, and then logged 123 ms with 15 ms of CPU time. The guarantees exclude starved controllers,
   and this harness gives them no priority. Nine other trials, at load averages of 49 to 110, took 0.30 to 0.59 s.
3. **A broker shut down gracefully although the harness had not signalled it. Not explained.** It logged no error, ran its shutdown hook and exited with 0, as after SIGTERM. Other work on the machine may have
   sent that signal, but no sender was recorded. Every other check of that run held. The run was not repeated.

A partition whose leader reached no replica was writable after 0.67 to 2.16 s in nine trials.

**Not exercised:** wrong clocks, packet delays, the Java client, groups of several members, retention by time or size, TLS, separate machines, and the design size.

#### Review of the tests that changed since `b9a1990c`

| Test | Judgement |
|---|---|
| `FailbackTest` | The bound of 300 delays went with the behavior, which the changelog names. The new rule is tested on both sides of its limit. One exact list had become `endsWith`, and is exact again. |
| `FetchCoalescingTest.responseIntervalGrowsWithTickAndConsumerCount` | As strict. The intervals follow the documented limit of two ticks, and each range still tells a skipped tick from none. |
| `FencingTest` | As strict. Only the pause grew, with the threshold. The bounds are unchanged, and a case was added. |
| `SystemRuntimeTest` | As strict. One case connects after the loops have started, because the port now refuses earlier connections. A new case asserts that. |
| The benchmark's `ChangeAttribution` | It excuses failbacks and moves by their logged cause, and nothing if a controller's log is missing. It now also fails on an ISR shrink or a fencing. Only `merge` judges a sharded run. |
| `BalancerScenarioTest` | Valid: it asks for the documented 135% instead of five leaders, from an initial 273%. |
| `ProducerSpillTest` | 22 instead of 30 producers follows the cache's share, which fell from a third to a quarter. |

The server's changes since `b9a1990c` were read against Kafka's error codes, Netty's buffer ownership and backpressure, and Linux's sync and rename semantics. The one mismatch was
[a lost backoff after a failed accept](bugs.md#found-by-reading-d2bcc586-against-nettys-contracts). `14075805` and `7d6f2faa` followed the freeze, and were read without a finding.

## The check of 0.1.0

This was another model-written check. The model wrote none of the code under test, and neither read nor reused the
project's checkers or fault injection. Its harness is not in the repository.

In 53 runs with 9 million acknowledged records, the last at `d0a5060`, no record, offset commit or metadata change was lost, and
no idempotent record was stored twice. Two bugs were found and fixed. Three findings remain: **the controller's one second can be missed when
the nodes share a session with busy processes** (3), a start offset can be stale (5), and a closed member can outlast its bound (8).

### Promises

The cases are those of the eight runs at `c6f0470`.

| Promise | Check on the recorded history | Cases |
|---|---|---|
| No acknowledged or read record is lost, with `acks=1` too | Each is at its offset, with its checksum, in three final reads with a different replica as leader. All readers agree. | 4,441,028 final reads |
| One leader per epoch; a deposed leader acknowledges nothing | The broker that acknowledged a raw write led its epoch, and no later epoch had acknowledged before it was sent. | 216,692, and 2,896 writes to deposed leaders |
| Metadata changes are durable and ordered | Each topic's last acknowledged change stands. Every broker lists a growing prefix of serially created topics. The nodes' logs are equal, and after each recovery so are the partitions that the brokers report. | 7,032 topics, 2,950 reassignments |
| A new controller serves within 1 s, and no leader moves | The time from the fault to the acknowledgement of a change sent after it | 11 trials, 66 to 453 ms, and 32 in finding 3 |
| A failed broker's leaderships move within seconds | The time until 12 probed partitions acknowledge again | 6 trials, 156 to 543 ms |
| Leaders serve without a controller majority | Nothing changes, reads and writes continue, and a new producer and group start. | 2 outages of 12 and 30 s; longest gap 244 ms |
| Empty controllers create no second cluster | All five and one broker restart empty. None becomes active, and the documented procedure restores them. | 1 |
| Idempotent batches are stored once and in order | Sequences rise in each log, and a retry at any broker gets the original offset. | 1,539,635 records |
| End offsets and committed offsets are never stale | Each answer is at least what was acknowledged before the request. | 242,572 and 743,425 |
| Consumer groups | Every group reads every record. An owner resumes at the last commit, and neither skips, repeats nor stalls. A former owner cannot commit, a closed member is removed in time, and a broker failure causes no rebalance. | 5,527 assignments, 248 closed members; finding 8 |
| Only retention, compaction and deletion remove records | A missing record is beyond the topic's limits, below a requested offset, or superseded. No deleted key returns. | 521,813 compacted offsets in the final reads; finding 5 |
| The cluster recovers | Every ISR refills, every send completes, no client gets a fatal error, and no node exits. | 103 of 104 recoveries; see [the harness's errors](#errors-of-the-harness) |

### Method

Five controllers, or in four runs three, and six brokers ran on an 8-vCPU virtual machine with the clients. Each node had its own network
namespace and ext4 loop file system. Java 4.4 and librdkafka 2.14 producers sent about 1,000 recorded records/s of up to 600 KB, skewed over 508
partitions, at times beside 10,000 unrecorded ones. Since `3e7d3fd`, two producers draw their batching, compression and timeouts at random. Groups of both clients and both protocols kept replacing members. Raw requests went to every broker all the time, whether or not it led.
Most runs shortened the intervals of snapshots, checkpoints, cleaning and self-repair to seconds.

- Up to four faults overlapped: SIGKILL, SIGTERM, pauses, frozen disks, packet drops in one or both directions, and a simulated power loss,
  which shuts down the file system without a flush. Some periods added packet delays, busy CPUs or constant leader changes.
- In each period a broker and a controller could get an empty, rolled-back or damaged disk. After a power loss of all nodes, two of each got an empty or rolled-back one.
- Reassignments, decommissioning and more than 50 voter changes ran meanwhile.
- Since `3e7d3fd`, all nodes also lost power again while they recovered, brokers lost power during another's hand-over, and nodes ran only in slices of milliseconds.
- Separate runs cut the power of the machine's data disk under all nodes.

Two runs used seven virtual machines: three with two brokers each, three with the controllers, and one with the clients. The network between them was
partitioned, and their power losses dropped unsynced writes. At `c6f0470` there were eight partitions, two of them one-way, and two clock jumps of ten minutes.
All brokers lost power twice, all controllers twice, and all nodes three times. Three partitions cut off the active controller, which had one vCPU, and metadata changes paused for 0.61 to 0.76 s.

Each of the 42 checks detected an edit to a recorded history. Rolling back all eleven nodes, which is outside the fault model, failed 16 of the first 39.

### Runs

Each had its own seed, and one to seven minutes of load.

| Commit | Runs | Acknowledged | Faults | Machine power losses | Findings |
|---|---|---|---|---|---|
| `80d37f8` | 1 | 108,160 | 36 | 0 | 3 |
| `65ed452` | 6 | 1,044,253 | 829 | 0 | 1, 6, 7 |
| `79dd70d` | 6 | 832,252 | 632 | 0 | 1, 2, 6 |
| `44f5f05` | 4 | 722,860 | 382 | 2 | 3 |
| `a1b3ecd` | 7 | 821,546 | 446 | 0 | 4, 5 |
| `af02130` | 3 | 627,345 | 342 | 0 | 3, 4 |
| `43a10a4` | 6 | 720,573 | 325 | 3 | 3, 5 |
| `5241fe4` | 6 | 806,480 | 344 | 3 | None |
| `3e7d3fd` | 2 | 665,991 | 143 | 0 | 3 |
| `247242a` | 1 | 249,831 | 2 | 3 | None |
| `f0871d4` | 1 | 251,045 | 118 | 0 | None |
| `b3b17b0` | 1 | 148,945 | 88 | 0 | None |
| `c6f0470` | 8 | 1,912,924 | 484 | 8 | 3, 5, 8 |
| `d0a5060` | 1 | 119,249 | 63 | 0 | None |

### Findings

1. **A librdkafka consumer whose OffsetFetch met a coordinator change never read its partitions. Fixed in `44f5f05`.** The client does not retry
   `NOT_COORDINATOR` there (librdkafka issue 5586). It happened three times before the fix, and not after it.
2. **A deposed leader answered a valid batch with `OUT_OF_ORDER_SEQUENCE_NUMBER`. Fixed in `c3045de`.** It judged from its stale log. Two runs aimed at
   this did not reproduce it on the old code, so the evidence for the fix is `LeaderChangeTest.deposedLeaderReportsNoFinalErrorFromItsStaleLog`.
3. **Controller failover can exceed 1 s when the CPUs are saturated. Open, and documented.** 24 busy processes ran beside the loaded nodes. No partition leader moved.
   In the slow trial at `c6f0470` the successor was active after 487 ms, and the acknowledgement took the rest. An early trial on a shared machine, with a load average of 59, took 1,406 ms.

   | Commit | The nodes' session | Over 1 s | Failover, ms | A change without a fault, ms |
   |---|---|---|---|---|
   | Up to `5241fe4` | That of the busy processes | 5 of 26 | 280 to 1,375 | |
   | `3e7d3fd` | The same | 2 of 8 | 122 to 1,059 | |
   | `f0871d4` | The same | 0 of 8 | 323 to 891 | 43 to 440 |
   | `c6f0470` | The same | 1 of 16 | 307 to 1,376 | 63 to 414 |
   | `c6f0470` | One each, as under `cluster start` | 0 of 16 | 31 to 535 | 16 to 54 |

4. **A librdkafka consumer twice hung in a synchronous commit. [Probably a deadlock in the client](dependency-contracts.md#a-librdkafka-consumer-that-hangs-in-a-commit).** Its heartbeats stopped, and it logged none of its own session timeouts, which
   points to the client. The coordinator removed it, and its group read every record.
5. **A cut-off, deposed leader reports a start offset from before an acknowledged DeleteRecords. Partly fixed.** Start offsets are now confirmed too.
   At `c6f0470`, a broker that was cut off together with a second one still reported five such offsets, which the documentation allows.
6. **A partition can be without a consumer for minutes, here up to 154 s.** In the case traced, three successive owners left while their
   coordinator was failing. Each was removed within the documented one and a half session timeouts. The check's first bound, per partition, was
   therefore wrong. It was replaced by that bound per member and a check that each owner reads.
7. **Decommissioning unregisters a broker that is only cut off, and its process then exits. Now documented,** and allowed by the check.
8. **A closed librdkafka client stayed in its classic group for 16.4 s, where the bound was 15 s. Open.** After a power loss of all brokers it joined under
   a second member id and closed. That member was removed one session timeout after the rebalance ended, so its wait for the JoinGroup response was not counted as silence.

### Errors of the harness

- Up to `3e7d3fd`, the change after a kill was sent only once the killed process had exited, which can be slow on busy CPUs. It is now sent right after the signal.
- The comparison of the brokers' partitions failed in one run at `3e7d3fd`, because clients kept moving leaders between its samples. The moves now pause for it.
- Two runs registered 60 and 20 brokers that stayed down, to lengthen the delay of metadata syncs. Since `364a674d` only unfenced brokers count, so this worked only at `3e7d3fd`. At `c6f0470`
  nine partitions that were created during faults got a replica on such a broker, so that run never became fully replicated and ended early. Its remaining phases ran under another seed.

### The previous check

It ended at `5e072ef`, with another harness.

| Its finding | Now |
|---|---|
| Idempotent librdkafka producers stored records twice | Not seen |
| Controller failover took up to 2.8 s on saturated CPUs | Remains: finding 3 |
| A commit that timed out overwrote a later one | Not seen, although requests were held back by one-way packet drops |
| A session timeout started again at each coordinator change | Not seen in 658 closed members, but see finding 6 |
| A librdkafka member reread records within one assignment | Not seen |
| librdkafka reported deliveries without an offset | Remains, about three times in a run. Each record was stored once. Those examined were the client's implicit acknowledgements |

### Not exercised

- The design size and rate, the metadata sync delays of a large running fleet, and runs of more than seven minutes.
- Mixed releases, full disks, torn sectors, and TLS or ACLs under faults.
- The disk fault tables' rows in which a node stays down, more than two faulty controllers, and the recovery procedures for them.
- Static members, offset and producer expiry, `acks=0`, and other clients.
