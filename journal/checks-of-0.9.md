# What the checks of 0.9.0's fixes found

All tests here were model-run, on one shared machine, by testers that had not written the code. Each bug has its file in [bugs/](bugs).

Three testers of 0.8.0's code found 18 new bugs, five of which lose records. Five more read the fixes and tried to break them. **Every one of those five found a regression,**
although each fix had passed its own test, its script and the seeds. Most regressions were a new refusal or wait that plain use also reaches.

| Fix | What it broke | Outcome |
|---|---|---|
| The HTTP server; the JWKS backoff | Clients that half-close; all logins for 30 s after one slow fetch | Repaired |
| Comparing tiered objects; disk tokens | Evictions of formerly compacted topics; ownership after the claims' deletion | Repaired |
| Fencing of expired ids; members' partitions; InitProducerId's order | Idle producers; members that gain a partition; KafkaJS's first transaction | Repaired. A loop that seeks still aborts once for each regained partition |
| A queue for large responses; the followers' limit on groups | All other consumers; existing groups and transactions | Undone |
| Waiting 300 ms instead of closing an older connection | A late commit replaced a later one, in simulation seed 111 | Undone for offset commits and EndTxn |

## Tests that became weaker

- The simulated producer stopped giving a retry a new timestamp. That changed after three seeds failed, because a retry whose original is removed is now refused.
  The second producer of a compacted partition now restamps again, with the sequence error as a permitted result. 150 seeds had 8 such refusals.
- No system test had a successful `kafka-transactions.sh abort`, because the old one aborted a live transaction. `RecoverCommandTest` now has one.
- The older cases of `FollowerReadTest` run only as the Java client, and `TieredStorageTest` ignores all keys under `owner/`.

## Leads that were read and not run

- librdkafka's retry of a compacted batch in a `LogAppendTime` topic should now be fatal, where Kafka succeeds.
- Below the min ISR, `answerStableHeartbeat` does not reset a member's recorded silence.
- `EvictionProofs.startCheck` loads whole objects, whatever the leader's heap.
- A controller of 0.5 GiB at its limit of one-partition topics used 117 of 134 MB in a recovery, without traffic.
- `cluster start` revives a decommissioned broker without its cordon, and `decommission` waits for ever for a move to a broker that is down.
- A broker checks its `node.id` only against the configured voters.
- Seen once: a Connect sink lacked 103 lines after a full restart, while its group was still rebalancing. The run ended too early to tell.

## The speed work and the later fixes

Five more model-run testers read those changes and ran them. They found no fault in the grouped ISR proposals, the shared registrations or the copy in blocks, but only read the ticks, the rule for starved brokers and the balancer, and checked no time bound.
In transactions and copied disks they found one old loss and four regressions, which have their files in [bugs/](bugs). The repairs for copied disks had no tester.

- A Java 3.9.1 `classic` group of members that live under 10 s twice made no progress for 90 s or more, apparently through chained session timeouts. An earlier build stalled for 46 s. Kafka was not compared.
- Leads: a standby's old report of a closed connection may count for a later suspicion. Retries that were encoded again are still compared one by one.

## Whether the changed tests are as strict as before

A model-run review that had written none of these tests read what they lost between 4815bf70 and 19edbe5e, and commit by commit for the new ones. The verdicts without a number rest on reading.

| Test | Verdict |
|---|---|
| The producer that restamps retries | **Restored.** It accepted any sequence error. `RefusedRetryCheck` now fails the run if that broker stores all records of the batch. A broker that refuses every compared retry fails it in 9 of 41 seeds. In 400 seeds, all 30 real refusals passed |
| `SlowControllerTest` | **Restored.** It runs at level 8 too. There a broker repeats at most one window for each response timeout |
| `IsrProposalTest` | **Restored.** The case of a slow commit had moved to level 8, and now runs at both |
| `RecoverCommandTest` | **Restored.** Both cases of two rollbacks run with copies again. `recover` then needs the confirmation of all three brokers |
| `TierProofTest` | **Restored at level 9.** The 10 s wait of ef0b5db8 had outlived its fix. Without it, 20 seeds pass at level 9. Level 8 keeps it, because evictions stop there in 1 of those seeds |
| `TierFaultTest` | As strict. Its hanging upload now holds only objects. Holding every PUT failed in 9 of 20 seeds, because no object arrived afterwards |
| `SequenceReuseTest` | Stricter: a changed batch must be refused and leave the log's end, where it got the stored batch's offset |
| `RecordChecker`, the simulated fleet, `FaultyCluster` | As strict or stricter: the same conditions, descriptions of each kind of violation, real sessions, and faults on all disks |
| `DivergedMetadataTest`, `DashboardAccuracyTest`, `CommitOrderTest`, `TierCopyTest`, `TierSettingsTest`, `UnassignedLogTest`, `TransactionReplicaTest` | As strict: moved helpers, narrower patterns, and expected failures that now pass |
| `CleanupPolicyTest`, `CleanupSettingChangeTest`, `CompactionTest` and its scenarios | As strict. Each adds a last record, because a log now keeps that, and still requires the tombstone's removal |
| `TransactionTest`, `TransactionCoordinatorTest`, `safety_checks.py` | They follow changed answers, and are as exact. `CoordinatorWaitTest` replaces the one deleted case |
| `HeapAdmissionTest`, `TickTest` | **Changed limits, as in the product.** The design size gets a controller of 1 GiB instead of 0.5. Slow acknowledgements may cause half as many syncs again, at two thirds of the latency |

Four older tests were weak or fragile.

- **`SlowDiskOperator`** now acts only outside the faults, and only if over a quarter of the slow broker's heartbeats exceed the limit. It reads the broker's own measurement, so it cannot show a wrong one. Slow brokers are rare in seeded runs: 2 in 400 seeds, of which one got a new disk.
  **Open:** at 28953d8ea, `bin/simulate --seed 253` now fails, alone among 500. A broker with a slow disk needs 64 s for its controlled shutdown, because [it keeps appending](bugs/shutdown-waits-for-idle-wal.md). With a new disk for every slow broker, as before, it passes.
- **`CatchUpTest`** passed its three copy-rate cases by luck: on 50 seeds they failed 69 times. A trace showed that the window was right. Rotations of 64 KiB WAL files stalled the copy for up to 100 ms, and capped its rate near three times the minimum, which was also the test's limit.
  That would explain the earlier result of 0.36. With one WAL file for the copy, 100 seeds pass, with one limit tightened to a quarter, and so does the rebuild's case. In 1 of 100 seeds, a restarted follower joins 95 of 100 partitions before the others, which was not diagnosed.
- **`SeededInputTest`**, `target=metadata, seed=0`, fails on the parent of 930b74bd with "handovers needs feature level 6, but is encoded at level=5", and passes on that commit.
- **`IncompleteCheckpointTest`** now bounds each trim, by 50 ms and one backoff for each refused chunk. The benchmark still passes a start offset that rises slightly early, because it does not know the stored batches' sizes. `CleanupHistory` checks that rule in the simulator.

The review also found [a remaining scan of the tombstones](bugs/expiration-scanned-tombstones.md) and [intact disks that counted as rolled back](bugs/lost-history-counted-as-copy.md).
`spec/committed-epoch.pml` and `spec/repeated-commit.pml` now model the marker's record of a reused epoch and the epoch increment of a checked commit. Both rules pass, and each of eight wrong variants fails.

## The tests that changed after 19edbe5e

A second model-run review, which had written none of these changes, read every changed test and checker up to 2fe633323. The verdicts rest on reading, and the restored checks were run.

| Test | Verdict |
|---|---|
| `RecreatedTopicTest` | **Restored.** The lower leader epoch runs again, at level 8 |
| `MetadataHeapLimitTest` | **Restored.** Its replacement unregistered the broker first. Without that the broker stays fenced, but **its heap still blocks all new metadata** |
| `CommitOrderTest` | **Restored in part.** Its default client became Java, so an unnamed client has new cases with other clients' commits in between. **Weaker, as the product is:** behind a proxy that terminates TCP, that client's overtaken commit now applies |
| `KcatTest` | **Restored** in `OffsetFetchErrorTest`, at level 8. Since level 9 forwards the request, no test had checked librdkafka's KAFKA_STORAGE_ERROR |
| `StarvedFleetTest` | **Restored:** no slow broker at any time, the loss of the leaderships, no early failback, and their return. The deleted case tested a change that was undone |
| `SlowMachineTest` | **Restored:** the slow follower stays outside the ISR. Its bound on the lag is gone with the wait that it tested, and the new bound on latency uses WAL files of 4 MiB |
| `BacklogMemoryTest`, `BareMajorityTest`, `FalseFencingTest`, `GroupMemoryTest`, `TransactionTest`'s librdkafka case | **Former expected failures that pass in a narrower form:** with repeated fetches, 512-byte allocation units, a running watchdog, a leaked group's name, and no offsets between loss and regain. The third and the last keep their old form as an expected failure |
| `TransactionTest`'s regained partitions | Follows the product: two accepted commits are now refused. Three new cases keep a check of acceptance and refusal without an interim commit |
| `UnconfirmedLeaderTest` | Follows the product: only Java is still sent away in an outage with one failed follower. The other clients are checked behind a cut. `acceptsNoConnectionWhileIsolated` is an expected failure again |
| `CatchUpTest` | A changed fixture and a tighter limit. The copy's rate is no longer checked across WAL rotations |
| `SlowDiskOperator`, `ProducerWorkload`, `IncompleteCheckpointTest`, `TierProofTest`, `ProducerSpillTest`, `SlowControllerTest`, `IsrProposalTest`, `RecoverCommandTest`, `AuditLogTest`, `CoordinatorLookupTest`, `TransactionCoordinatorTest`, `CopiedDiskTest`, `DamagedInodeTest` | Stricter, or more cases with the old ones unchanged in effect |
| `SystemSharedMemoryTest`, `StoredFormatTest`, `SequenceReuseTest`, the two mutants, the other tests and fixtures | As strict. The deletion of orphans is an explicit call, and the brokers' confirmation precedes the wait for their start |

It added these expected failures, and read the cause of each failure.

| Test | Failure |
|---|---|
| `KafkaJsTransactionTest.commitsNoLateBatchOfAbortedTransaction` | The aborted record is committed. The next transaction's own send fails with OUT_OF_ORDER_SEQUENCE_NUMBER, so this needs an application that commits after that error |
| `RestoredTransactionTest.fencedProducerStaysFencedAfterRestoreWithoutMetadataRecovery` | The fenced producer adds a partition |
| `CommitOrderTest.dropsOvertakenCommitOfUnnamedClientBehindProxy` | The offset returns from 20 to 10 |
| `SlowDiskShutdownTest.exitsWhileWritesContinue` | The broker still runs after 60 s |
| `ConcurrentStopTest.staysWritableIfBothChecksPrecedeTheStops` | NOT_ENOUGH_REPLICAS after two approved stops |
| `TierProofTest.evictsRecordsAfterUndoneCompactionOfHigherLeaderEpoch` | No eviction in 60 s, **at level 9 as at level 8**. With 6 s between the pairs of elections, both levels pass |
| `MetadataHeapLimitTest.admitsMetadataAfterExitOfEmptyBrokerWhoseHeapCannotHoldIt` | POLICY_VIOLATION, although that process has exited without a registration |
| `TransactionTest.acceptsOffsetOfKafkaJsAfterGroupReturnsToEarlierCoordinator` | The connection is closed |

## The fixes after 19edbe5e

Four model-run testers of 19edbe5e and its next commits found 12 bugs in the broker and its tools, two of which lost records, both in restores. Random faults with a recorded history (about 500 faults and 205,000 batches), Flink, Streams, MirrorMaker and a run of 40 minutes lost nothing.
The Connect sink that had lacked lines waits for its predecessor's session, as on Kafka. The stalled `classic` group was a bug of the broker.

Seven more read the fixes and ran them. **Again every one found a regression,** 21 in all.

| Fix | What it broke | Outcome |
|---|---|---|
| A queue for large responses, and its repair | Live consumers beside two slow ones | [Undone](bugs/large-responses-displace-each-other.md) |
| Controllers' restart proofs | Committed metadata after a return to old directories; a broker's proof | [Undone](bugs/takeover-waits-for-replaced-witnesses.md) |
| Forwarding librdkafka's OffsetFetch | A committed offset read as absent | Undone |
| Closing an isolated broker's ports | Every bootstrap through it | Undone |
| Keeping clients in a controller outage; moving a full broker's leaderships | A deposed leader kept its consumers; a silent broker became the leader | Repaired |
| Ending a parked join; pause reports | A rebalance after a crash; the fencing during a core dump | Repaired |
| Inherited throttles; sessions of changed passwords | kafka-python's start, `cluster status`, duplicates without idempotence | Repaired |
| The rule for returned disks; damaged inodes | Intact disks needed `recover` | Two cases are repaired, and two after `e2fsck` are open |

**No tester has seen** those repairs, the order of transactions at the coordinator's memory limit, or the close of the WAL.

All 231 scripts of earlier finds ran on 19edbe5e, on overloaded cores, and 218 held. Seven showed bugs that were known to be open. One needs a rollback of a failed disk's broker by 0.8.0's tool, and one expects a success for a retry before the last five batches, which Kafka refuses too.
Four ended without a verdict: two because the product now refuses their setup, and two on errors that probably came from the load.

## The tests that changed after 2fe63332

A third model-run review, which had written none of them, read every edit up to 1126c1ea2.

| Test | Verdict |
|---|---|
| `RateQuotaTest` | **Weaker, as the product is:** a new connection waits 200 ms for a debt, where three took over 2 s. It is stricter in checking each of five connections, and an upper bound. The wait of 1 s is now an expected failure. The mutation case only moved its request into a helper |
| `CertificateReloadTest` | As strict. It waits for one more series, and then still requires the new certificate at the first connection |
| `UnconfirmedLeaderTest` | Not changed since 2fe63332. A second reading of its earlier edits confirms the verdict above |
| `WitnessTest` | **Restored.** The two cases in which all voters are rolled back without a reboot were deleted with the controllers' restart proofs, although that rule must hold without them |
| `BacklogMemoryTest` | **Restored.** Four tests of what the queue for large responses had broken were deleted with it. Three are back and pass on 20 seeds, one without its assertions about the slow consumers, whose disconnection is the open bug. The fourth read three small batches within 200 ms beside unread large responses. Without the queue a fetch can wait for one sweep of 100 ms, and two did in 6 of 20 seeds, so it now allows each fetch 110 ms |
| `KcatTest`, `CoordinatorLookupTest`, `RecoverCommandTest`, `SystemSharedMemoryTest`, the mutant | They follow undone fixes, and are as exact. `CoordinatorLookupTest` also checks a cut-off broker |
| `RecreatedTopicTest`, `MetadataHeapLimitTest`, `ParkedJoinTest`, `RestoredTransactionTest`, `KafkaJsTransactionTest`, `KafkaServerTest` and the others | More cases or assertions, with the old ones unchanged in effect |

These tests had never run without their fixes. Each fails at 1126c1ea2 with only that fix reverted.

| Fix | Test | Failure |
|---|---|---|
| 6001fc47a | `StarvedFleetTest.keepsLeadershipsOffStarvedBrokerAfterControllerFailover` | The starved broker leads again |
| 2205ff217 | `RecoverMetadataCommandTest`, for each of the two refusals | The step succeeds |
| 3bd7af2d4 | `RecoverCommandTest.failsClusterStartOfSecuredCopies` | `cluster start` exits with 0 |
| dbca44ae0 | `RepeatedAdminRequestTest.endsRequestAtDisconnectWhileNoControllerIsActive` | The request is not dropped |
| c51e02ddb | `FrozenBrokerOperationsTest.repeatsTopicDescriptionThatCutOffBrokerCouldNotConfirm` | The timeout ends the command |
| b8704109f | `KeyCollisionGuardTest.fitsFetchOfAllPartitionsIntoSmallestClientMemory` | The request exceeds the limit on fields |
| 551579998 | `ProcessThreadsTest.ignoresThreadThatWritesCoreFile` | The dying thread counts as runnable |

`FullControllerDiskTest` passes on seeds 1 to 100. Without b1e88e02 it fails on 18, 24 and 37 of the first 40, but not on its own seed, so it now runs those too. The failure of `CatchUpTest` at seed 11 was [a bug of the warm-up](bugs/busy-partitions-joined-later.md).

Of 300 new seeds at 1126c1ea2, `bin/simulate --seed 52027` failed. A broker registered on a full disk and ended before it had [deleted its outdated history](bugs/lost-history-counted-as-copy.md). It counted as rolled back, and another replica really was, so partitions waited for `recover`.
That is open: `RecoveryProgressTest.electsIntactDisksThatWereFullAndLostPowerJustAfterTheirRegistration`. Excusing the missing entry would also excuse a returned disk with its copy's fingerprint. Reserving space for the file would avoid both, and was not tried.

The aiokafka driver's [commit before its close](bugs/aiokafka-close-hangs-after-coordinator-move.md) leaves `PlannedChangesTest` as strict. No assertion or timeout changed, and a failure of that commit fails the driver. Only the client's own last commit is no longer needed.

4c13c341 makes that test **slightly weaker**. Its list of errors was wrong for KafkaJS, but it now permits four pairs of request and error for all clients, of which one was seen. By reading, such an answer still fails it for the clients with `NO_REBALANCE`,
and a refused last commit fails the comparison of the committed offsets. It goes unnoticed for KafkaJS and Sarama, because the metric does not name the client. A second review agreed, so KafkaJS now has its own cluster, and all other clients the former list.

## The fixes after 1126c1ea

Three model-run testers of 1126c1ea found 12 bugs. One lost records, in `recover-metadata` on older copies of disks, and two were regressions of this release: the order of transactions, and copies that had caught up.
Their random faults with a recorded history (424 faults, 226,000 batches) lost nothing. Six more read the fixes and ran them. Five of those found a regression.

| Fix | What it broke | Outcome |
|---|---|---|
| Forgetting a copy that has caught up | **Unconfirmed copies were elected** after a start on an empty directory | Repaired |
| The third queue for large responses | A new consumer with the same client id waited for up to 30 s | Repaired |
| Refusing a late commit behind a proxy | A pool's commits after a rewind, or with new metadata | Repaired for other partitions. The rest fails as in 0.8.0, by reading |
| The transactions' reserve above their limit | Its holder could not send offsets while groups were large | Repaired |
| Returned disks without a history | Disks that were full, after a copy or an upgrade on XFS | Repaired, except for the upgrade after a reboot |
| Waiting for an ELR member's producers | `decommission` of that member | Repaired |
| Skipping decommissioned nodes | The exit status of `cluster status` | Repaired |

Two further testers checked those repairs. One found [an older loss](bugs/copy-returned-after-its-original.md), which is fixed. A third tester showed that this fix widens a loss after `confirm-stopped`, which is open. The other found that the rule for uncommitted tails [loses records if a metadata log is damaged](bugs/metadata-recovery-trusted-older-copies.md), which is open.

The sessions' fix has a measured cost. When clients returned 3.5 s after a long outage's end, 35 of 36 Java members with sessions of 6 or 10 s were removed, against 19 before. None with 45 s was.
`describeImbalances` became more lenient with the rebalancing beside a cordoned broker. All earlier cases still pass with its former version.

All 231 scripts of earlier finds ran on 1126c1ea, on overloaded cores. Besides those named above as open or outdated, one failed by chance: all three Java 2.8.2 consumers asked the silent broker first, and a rerun held. Two met a rebuild of their checkout, and held when repeated.

### Beside 4815bf70, on a quiet machine

Three alternating pairs of each, on 32 cores. Times are in milliseconds unless a row says otherwise.

| Case | 4815bf70 | 1126c1ea or 2afb1748 |
|---|---|---|
| A rack of 400,000 partitions returns while the controller shares its core with 12 busy loops | A metadata change timed out in each run | None failed. Full ISRs after 11 to 12 s |
| `standard` at a tenth of its rate on four cores, two broker kills: the worst stall until the return | 13,749, 15,433, 20,654. All shed records | 11,116, 23,436, 14,077. One shed records |
| `standard`, two broker kills: the worst stall until the return | 963, 500, 503 | 478, 438, 358 |
| That from the return on | 1,771, 322, 189 | 388, 381, 413 |
| Two rack kills: the worst stall until the return | 350, 336, 451 | 488, 298, 425 |
| Two controller kills: the later next change | 47, 46, 48 | 54, 44, 54 |

No run had a violation, and none of the last six shed a record. The second row repeats [a run that had stalled for 45 s without a verdict](independent-check.md). Partitions were writable within a second, and most of each stall passed before the starved clients had rerouted.
