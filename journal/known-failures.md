# Known failures of other systems

Each row is a failure that Kafka or another replicated system has had, and the test that stages it here. KIPs are Kafka
Improvement Proposals, and `KAFKA-n` is at `issues.apache.org/jira/browse/KAFKA-n`. The tests restate the reports for this
design, and some require more than the upstream fix did. [guarantees.md](../docs/guarantees.md) states what the system promises.

    bin/maven -Dquick test -pl testing/simulation -am -Dtest='io.quorumlog.simulation.scenarios.*Test'

That runs the tests on a whole simulated cluster, and `-Dscenario.seed=N` gives them another schedule.
A module name in parentheses marks a test that lives in that module,
because the failure lies within it.

## Data loss and divergence

| Source | Failure | Behavior here | Test |
|---|---|---|---|
| KIP-101 | A restarted follower truncates to its stale high watermark and is then elected. | A log is truncated only against a leader's epochs. | `LogDivergenceTest.keepsRecordAboveHighWatermarkOfRestartedFollower` |
| KIP-279, KAFKA-6361 | After quick leader changes, each of two logs ends in an epoch that the other never saw, and they stay different. | They step back to an epoch that both hold. | `LeaderChangeTest.reconcilesLogsWhoseLastEpochsAreUnknownToEachOther` (replication) |
| KAFKA-7128 | A follower joins the ISR at a new leader's stale high watermark and is elected without acknowledged records. | It must first reach the end offset that the leader had when they connected. | `LogDivergenceTest.admitsNoFollowerThatHasReachedOnlyAStaleHighWatermark` |
| KIP-903, KAFKA-14617 | A delayed proposal adds a follower to the ISR after that follower's disk was emptied. | The proposal names the old broker epoch and has no effect. | `LogDivergenceTest.refusesDelayedExpansionToFollowerThatWasWipedMeanwhile` |
| KIP-966 | The last ISR member loses its tail, is elected again, and truncates the others. | The partition waits for a replica that has the records. | `LogDivergenceTest.doesNotReelectLastIsrMemberThatLostItsTail` |
| KAFKA-13141 | A leader counts the end offset of a divergent follower as progress. | Only batches synced after the truncation count. | `LogDivergenceTest.countsNoDivergentTailAsProgress` |
| KAFKA-18723 | A leader truncates and appends while a reply is in flight, so the reply carries other bytes. | Frames are copies. A follower drops late ones and checks each batch's epoch. | `LogDivergenceTest.ignoresBatchesThatArriveAfterTheirSenderTruncatedThem`, `MalformedInputTest.appendsNoBatchWithWrongChecksumOffsetOrEpoch` (replication) |
| KIP-207, KAFKA-2334 | A new leader reports a lower end offset than its predecessor. | It returns a retriable error until its high watermark is current. | `LogDivergenceTest.neverReportsLowerEndOffsetAfterLeaderChange` |

## Stuck ISR

| Source | Failure | Behavior here | Test |
|---|---|---|---|
| KAFKA-14010 | An ISR proposal fails once and is never sent again. | It is repeated until it has an outcome. | `StuckIsrTest.completesShrinkAndExpansionAcrossControllerFailover` |
| KAFKA-13091 | The ISR shrinks, but the waiting writes stay blocked. | Applying the shrink advances the high watermark. | `StuckIsrTest.releasesWaitingWriteByTheShrinkAlone` |
| KAFKA-15021 | A follower that is shutting down holds the high watermark until the lag timeout. | Only a replica that may join the ISR holds it. | `StuckIsrTest.delaysNoWriteDuringRollingRestart` |
| KAFKA-14154 | A stale controller calls a leader fenced, and the leader stops proposing. | A controller that cannot confirm its own leadership gives no outcome, and the successor gets the proposal. | `IsrProposalTest.getsNoOutcomeFromControllerThatCannotConfirmItsLeadership` (controller), `StuckIsrTest.completesShrinkAndExpansionAcrossControllerFailover` |

## Elections and false fencing

| Source | Failure | Behavior here | Test |
|---|---|---|---|
| KAFKA-12619 | A Raft leader commits entries of older epochs by counting copies, and they are overwritten. | Nothing commits before an entry of its own epoch. | `ReplicationTest.commitsOlderEntriesOnlyWithEntryOfCurrentEpoch` (raft) |
| KAFKA-15489 | A controller that reaches brokers but no voter stays active, and its brokers' sessions expire. | It steps down, and its successor already has all heartbeats. | `FalseFencingTest.fencesNobodyWhenActiveControllerIsCutOffFromVotersOnly` |
| Cloudflare, "A Byzantine failure in the real world" (etcd, 2020) | One voter cannot reach the leader and forces election after election. | Its pre-vote fails and the epoch stays, also with one-way loss. | `ElectionTest.keepsEpochWhileOneVoterCannotReachLeader` (raft) |
| KAFKA-20895 | Followers refuse the successor that a resigning leader named. | The successor wins the first round. | `ElectionTest.electsNamedSuccessorInOneRound` (raft) |
| KAFKA-15019, KAFKA-17793 | Heartbeats expire in the queue of a busy controller, and live brokers are fenced. | Heartbeats have their own thread, whose own stalls do not count as silence. | `FalseFencingTest.fencesNobodyWhileOneControllerThreadIsBusy` |
| etcd issue 15247 | A frozen leader is replaced, wakes, and revokes leases that its successor had renewed. | A fencing decision can commit only in the epoch that made it. | `FalseFencingTest.discardsFencingDecisionOfReplacedController` |
| KAFKA-14392 | One lost heartbeat ends a session, because its timeout leaves no time to retry. | Seven heartbeats to each controller fit in one session. | `FalseFencingTest.fencesNobodyForLostHeartbeats` |

## Snapshots and replay

| Source | Failure | Behavior here | Test |
|---|---|---|---|
| KAFKA-14618, KAFKA-17713 | A snapshot's offset is off by one or inside a batch, so replay resumes at the wrong entry. | At every offset, the snapshot and the remaining log equal a full replay. | `ClusterImagePropertiesTest.snapshotPlusSuffixEqualsFullReplay` (metadata), `ReplicationTest.restartsFromOwnSnapshotAtEveryOffset` (raft) |
| KAFKA-13357 | Loading a snapshot keeps deleted objects and forgets the producer id counter. | A snapshot replaces all state. | `MetadataReplayTest.replacesAllStateBySnapshotAndReissuesNoProducerId` |
| etcd issue 13766 | The applied index is stored before the entry's effects, and replay after a crash skips the entry. | The only stored state is a snapshot with its offset. | `MetadataReplayTest.skipsNoEntryAfterPowerLossAtAnyDiskOperation` |

## Clients, idempotence and offsets

| Source | Failure | Behavior here | Test |
|---|---|---|---|
| KIP-343; Redpanda's `handlers/metadata.cc` | An isolated leader refuses writes but tells clients that it leads, so they loop. | It closes a connection that asks for metadata. | `ClientRecoveryTest.stopsNamingItselfAsLeaderWhileIsolated` |
| KAFKA-12257, KAFKA-13488 | A recreated topic starts at a lower leader epoch, and running clients discard its metadata as stale. | It has a new topic id, and from level 9 higher leader epochs. | `RecreatedTopicTest.runningClientsFollowRecreatedTopicFromItsStart` (system-tests) |
| Redpanda issues 3038, 3039 (Jepsen, Redpanda 21.10.1) | A new leader does not recognize a retried batch, and the client writes a duplicate. | Every replica knows each producer's last five batches, also after a restart. | `ClientRecoveryTest.returnsOriginalOffsetsForRetriedBatches` |
| KAFKA-15591 | A producer's first batch is refused and its second accepted, so the first can never be written. | An unknown producer starts at sequence 0, unless its retries show that it has no earlier batch. | `ClientRecoveryTest.refusesSecondBatchOfNewProducerUntilFirstIsStored` |
| KAFKA-5600 | A new coordinator serves an offset from an early segment of its log. | It returns a retriable error until it has applied the whole log. | `ClientRecoveryTest.returnsOnlyLastCommittedOffsetWhileCoordinatorReplaysItsLog` |
| KAFKA-13636 | Offsets expire while their group is rebalancing. | A group with members never expires. | `OffsetLifecycleTest.keepsOffsetsDuringRebalance` (coordinator) |

## Disks

| Source | Failure | Behavior here | Test |
|---|---|---|---|
| KAFKA-10778 | Appends continue after an I/O error, until the log is taken offline. | The first failed write or sync halts the broker. | `DiskFailureTest.acknowledgesNothingMoreAfterFirstIoError` |
| KAFKA-13773 | Recovery fails on a full disk, the exit marks the shutdown as clean, and the next start trusts the logs. | Every start replays the WAL. The record of a clean shutdown only shows that the disk was not restored. | `DiskFailureTest.recoversFullyAfterFailedStartOnFullDisk` |
| KAFKA-3968, KAFKA-16541 | Power loss removes a file whose directory was not synced, or corrupts a checkpoint that was rewritten in place. | Directories are synced first, and checkpoints are replaced atomically. | `DiskFailureTest.keepsAcknowledgedRecordsOnEveryDiskWhenAllNodesLosePower`, `DurabilityTest.survivesPowerLossAtEveryOperationOfCheckpoint` (storage) |
| KAFKA-15046 | A stalled sync blocks all request handlers, and the broker keeps its leaderships. | Syncs run on a worker. The broker keeps answering, and leaves every ISR. | `DiskFailureTest.givesUpLeadershipAndIsrMembershipWhileDiskIsStalled` |
| Jepsen, NATS 2.12.1 | A node with a truncated file or a flipped bit becomes the leader and spreads the loss. | Damage is told apart from a torn write and repaired from peers. | `BrokerDiskFaultTest.repairsTwoReplicasFromTheThirdAfterPowerLossOfAllNodes`, `ControllerDiskFaultTest.repairsTwoControllersWhileThreeRun` |
| Jepsen, NATS 2.12.1 | Writes are acknowledged before they are synced, and a power loss removes them. | Every ISR member syncs before the acknowledgement. | `DiskFailureTest.keepsAcknowledgedRecordsOnEveryDiskWhenAllNodesLosePower`, `DiskFailureTest.keepsAcknowledgedRecordWhenOneReplicaLosesPowerDuringPauseAndPartition` |
| No public report: observed on Kafka 4.4.0 with a 64 KiB index, and inferred from its logs | A follower's append throws partway. It stays in the ISR and is elected. | An exception in an append halts the broker, which recovers its logs before it rejoins. | `DiskFailureTest.neverElectsFollowerWhoseAppendThrew`, `DiskFailureTest.escalatesAnyExceptionInLeaderMutationToInvariantViolation` |
