# Bugs found, and what found them

All are fixed unless the last section lists them.

## Lost or wrong data

| Bug | Found by |
|---|---|
| A cut-off, deposed leader reported a start offset from before a deletion that its successor had acknowledged (`StartOffsetTest`). | The independent check |
| An offset commit that timed out arrived late on its old connection and replaced a later one. | Independent check |
| A revocation right after a first assignment made librdkafka repeat its offset reset, and so reread records. | Independent check |
| A broker acted on a metadata entry that only it held, so one controller's rollback could lose records acknowledged under it. | Simulator, 54 of 102,400 seeds |
| After two recent rollbacks, an election ended without the intact replica although its broker was running. | Simulator, 1 of 102,400 seeds |
| A witnessed election chose an epoch below one that a rolled-back voter had forgotten, so a stale log could win. | Simulator, 1 of 18,000 seeds |
| Two wiped brokers and a controller that was about to halt made a dropped metadata entry stable. | Simulator, 1 of 18,000 seeds |
| A deposed leader judged a sequence or a DeleteRecords offset by its stale log, and answered with a final error. | Independent check |
| A delayed copy of CreateTopics recreated a topic that had been deleted since. | Simulator |
| One replica rolled back by under 2 s was elected together with a former ISR member while the intact replica was down. | Review |
| The controller elected among former ISR members by itself, which was an unclean election. | Review |
| A replica described unsynced state to the controller, and could be elected for records that it held only in memory. | Simulator, 8 of 19,200 seeds |
| Four rolled-back voters of five won an election before any running broker could veto. | A staged scenario |
| A witnessed election dropped an entry that a minority of brokers held. | Simulator, 2 of 2,500 seeds |
| A wiped broker counted as a witness. | Review |
| A witness accepted the old leader's entries after it had reported. | Review |
| A snapshot hid a lost entry from the node that held it. | Review |
| Controllers restored from a broker's log could win an epoch twice. | A test of the operator procedure |
| After a failed sync and a restart, metadata that existed only in the page cache counted as durable. | Simulator, 5 of 100 seeds, once it checked the synced bytes |
| A broker whose `metadata` directory was deleted could join another cluster and delete its logs. | Review |
| An exception inside an offset commit or DeleteRecords left a half-updated log in service. | Review against a publicly reported failure |
| librdkafka stored records twice after a sequence error that the broker's own refusal had caused. | Independent check |
| It did so too when the old leader refused a batch and the next one reached the new leader first. | Independent check |
| Once any producer had expired, a new producer with a smaller id could lose its first batch to its pipelined second one. | Review |
| A refused membership change followed by an accepted one gave a partition two owners, and halted the next coordinator. | Simulator, 3 of 19,200 seeds |
| An overloaded store closed `acks=0` connections, and 8,125 of 300,000 records were dropped. | A load test with a 1 MiB cache |
| A liveness tick released the Metadata barrier before the crash verdict, so the reply named a dead leader. | A scenario whose schedule had shifted |
| Compaction marked an intact replica as unreadable when its limit fell inside a batch. | Review |
| A few CreateTopics requests could exhaust a broker's heap, first in a checkpoint: nothing limited the replicas per broker. | Fuzzing; reproduced later by a script |
| Retention by size deleted too much after a compaction had split an extent and estimated the size of the rest. | Seeded runs with retention and compaction |
| A replica that was rebuilt after retention or DeleteRecords stored a retry of a deleted batch again, or refused it for ever. | Reading why the simulator's deletions spared such batches |
| Followers could not catch up across an unreadable range of the leader's log, and logs that were damaged in different ranges were never repaired. | Review |
| A tombstone that was first compacted while the wall clock was behind was removed before `delete.retention.ms` once the clock was corrected. | Seeded runs with retention and compaction |
| A new shortcut past Netty's pipeline sent responses unencrypted on TLS client listeners. It was never released. | `ClientSecurityTest` |

## Stalls and dead ends

| Bug | Found by |
|---|---|
| Slow consumers, new connections, new producers and the check of a large request's keys [delayed other clients](stress-latency.md) by up to 1.4 s (`ClientInputTest`, `ProduceTest`, `KeyCollisionGuardTest`). | Stress mode |
| Behind rewrites and producer merges, [compaction fell behind](stress-latency.md#compaction-behind-other-jobs) (`CompactionScaleTest`). | Stress mode |
| When all disks were slow, ISRs flapped and controllers [resigned in turn](control-plane-overload.md#slow-disks) (`SlowDiskTest`, `ElectionTest`). | Benchmark with 400 brokers |
| Dense brokers [never collected their old generation](control-plane-overload.md#memory), so restarts exhausted the machine's memory. | Benchmark with 400 brokers |
| After one stalled vote, a candidate waited longer for optional witnesses than its candidacy lasted, so it never asked for votes again (`TakeoverTimeTest.electsLeaderWithoutWitnessesAfterStalledVotes`). | `RandomFaultTest`, 2 of 3,000 seeds |
| A sole voter sent the addition of a second before syncing it. After a power loss it took the copies for proof of a rollback, and never stood for election (`VoterChangeTest.electsSoleVoterAfterPowerLossDuringAddition`). | `RandomFaultTest`, 2 of 22,500 seeds |
| A controller was added as a voter while its disk still recorded lost data. One further disk fault then left two of four voters in that state, so an election needed the witnesses (`VoterChangeTest.addsNoVoterWhoseDiskStillRecordsLostData`). | `RandomFaultTest`, 3 of 24,000 seeds |
| A second voter that alone had synced its addition needed witnesses, but no broker knew of it (`VoterChangeTest.electsSecondVoterWhenOnlyItHasSyncedItsAddition`). | `RandomFaultTest`, 1 of 3,000 seeds |
| The empty controllers of an outdated voter list created a second cluster, and a broker halted on its id (`GenesisTest`). | Seed 12881370 at d28c662 |
| A broker that was cut off from the controllers only, and deposed by its peers, kept naming itself as the leader in Metadata responses. | Review of a multi-machine run |
| A leader that was the only ISR member and reached no follower [kept its partition](leader-authority.md#a-leader-without-followers-kept-its-partition), although an ELR member reached another replica. | Simulator, seeds 3002579, 3003731, 3004199 and 3005555 at ed4417fe |
| After a network cut, an abandoned connection could deliver its heartbeat after its successor. The standby then no longer requested that broker's heartbeats, so a later fencing took up to 1.1 s instead of 0.4 s (`ReactionTimeChecksTest`, two of four seeds before the fix). | `FencingTimeCheck`, 19 of its first 120 seeds; none afterwards |
| At `produce.max.deferred.bytes`, each refused batch visited every queue: 162,196 replica lookups for one request of 1,000 partitions, and now fewer than 2,000 (`ProduceBackpressureTest`). A timeout now frees its own batches. | Review |
| An isolated broker could name itself in Metadata just after its first refused write. Withholding leaders by partition had fixed that, except that the set was cached for 50 ms. Each role change now invalidates it; no test had reached that window. | `ClientRecoveryTest` under one schedule; review |
| A follower whose syncs took over 350 ms left an ISR that needed it for its minimum, so a delay became failed writes. | Seeded simulation |
| Each coordinator change restarted the session of a dead member, so a partition had no owner for 138 s. | Independent check |
| Faults of several controllers got a healthy leader fenced while its peers heard it. | Simulator, 2 of 102,400 seeds |
| A broker that held a dropped metadata entry vetoed every later election. | Simulator, with the drop staged |
| It still did if the election that dropped the entry had committed nothing. | Simulator, 5 of 18,000 seeds |
| A healthy broker halted when a controller offered it entries that an election had dropped. | Simulator, once it accepted that halt only from a node that holds such an entry |
| Retention overtook a rebuilt follower before its catch-up window had grown, and each restart shrank the window again. | Simulator, 1 of 32,000 seeds |
| A librdkafka consumer whose OffsetFetch met a coordinator change never read its partitions. | Independent check |
| A leader waited for ever for an ISR change that a controller had answered and a rollback had dropped. | Simulator, 1 of 25,000 seeds |
| A broker whose registration was dropped in that way took its predecessor for a successor, and halted. | Simulator, 1 of 80,000 seeds |
| A running broker halted for a dropped metadata entry that it had not applied, so controller faults alone could stop a partition's writes. | Simulator, 1 of 80,000 seeds |
| The first fix of that left two fetches on one connection, which restarted each other's snapshot transfer for ever. | Simulator, 1 of 41,600 seeds |
| Catch-up sent one chunk per round trip and never reached a busy partition's end. | Simulator, 51 of 400 seeds |
| A partition created below its minimum ISR had no candidate after one wipe. | Simulator |
| A partition whose candidates were all wiped or damaged could never get a leader. | Running the operator procedures |
| The Java producer retried an overtaken batch until it expired. The cause is inferred: see [producer-retries.md](producer-retries.md). | External checker at full load |
| An idempotent librdkafka producer died when its topic was recreated. | Review, then kcat |
| It still died if the recreated partition changed leader or the first write was retried. | Review, then a load with pauses |
| Entries of 8 MB on a slow network caused endless elections. | A Raft scenario |
| An active controller whose decision loop hung kept its leadership; so did one that was elected while hung. | A staged scenario; simulator |
| A voter with a full disk restarted in a loop and ended the healthy majority's candidacies. | Simulator |
| A voter with a stalled disk granted votes and then blocked the winner's first commit. | Simulator |
| A partly connected voter with a longer log ended every candidacy. | Simulator |
| With one follower restarted and the other's disk stalled, the quorum's leader neither committed nor resigned. | Simulator |
| A broker that had promised an epoch to a failed candidate never received metadata again. | Simulator |
| With all nodes up and most controller disks empty, no leader was ever elected. | Raft's random fault test |
| A leader whose damage was noticed just after its election kept an intact replica out for ever. | Simulator, 1 of 102,400 seeds |
| An observer on a slow link needed one snapshot after another. | Simulator, 1 of 102,400 seeds |
| When all disks stalled together, the first broker to say so was fenced. | Writing the scenario |
| With two better connected standbys, the controller resigned twice. | A scenario |
| A second faulty controller that took part in an election made a failover take up to 2 s. | Simulator, 2 of about 2,000 `CONTROLLERS` seeds; then `TakeoverTimeTest`, a quarter of its seeds |
| A lagging voter needed one snapshot after another, as observers did. | Review, then `ReplicationTest` |
| A ListOffsets request for 20,000 partitions stalled the broker loop for seconds and got the broker fenced: each confirmation that passed its barrier scanned all the others. | Benchmark with 60,000 partitions |
| Creating thousands of partitions was one task on the broker loop. Peers then shrank every idle ISR, and those changes stalled the next broker. | Benchmark on a saturated machine |
| A fixed young generation turned a large topic creation into collection pauses that exceeded the session timeout on a busy machine. | The same benchmark |
| The guard against colliding keys refused 8% of the requests that name 50 to 1,000 numbered topics, on every retry. | Control-plane benchmark with 480 topics |
| On an overloaded machine each false fencing caused the next, 656 of them in two minutes. | First start of 100 brokers on 8 cores |
| G1 grew a nearly empty heap to gigabytes, and paused for up to a second on the new pages, which caused elections. | Control-plane benchmark |
| Restarting 400 brokers at once caused over 40 elections: a busy controller loop counted as hung, and each successor resigned while it applied the backlog. | Control-plane benchmark |
| Creating 200,000 partitions on one machine made leaders hand over 1,390 partitions, because their followers' loops were late. | First start of 400 brokers |
| A new active controller linked its request code while the first change waited, for 350 to 490 ms on a saturated machine. | Independent check, then a trace |
| A broker's Metadata cache kept every deleted topic that a client had asked about. | The soak test |
| Rewrites used up the allowance for merges, so a broker with small batches kept every remainder as a file. | The soak test |
| After a crash, the dashboard counted the dead broker's traffic twice for 15 s. | [Running the manual](manual-trial.md) |
| A partition with a long retention kept a small segment file of every checkpoint, up to 1,024 files. | The soak test |
| Retention by time never deleted a log whose records had no timestamps. | Rereading the documented caveats |
| Nothing bounded the number of groups. | Rereading the documented caveats |
| A producer's history kept the array size of its largest uncommitted backlog, up to 170 KB per partition. | The soak test |
| `removeMembersFromConsumerGroup` removed nobody from a `group.protocol=consumer` group, and a replaced static member of one was told to rejoin instead of being fenced. | Comparison with Kafka |
| A commit that crossed a heartbeat failed with `STALE_MEMBER_EPOCH` for partitions that the member had kept. | Comparison with Kafka |
| Two retriable conditions had codes that clients do not retry: a full disk in Produce version 3, and an unregistered broker in InitProducerId. | Review against the protocol |
| A restarted controller's accept queue filled with abandoned connections of 400 brokers, and [kept its voters out](controller-takeover.md) for up to 15 s. | Logs of the full-size run, then a trace |
| On slow disks a voter supported a rival as soon as it had stored its vote, which deposed the winner. | `SlowDiskTest` |
| A broker that ran for 10 ms in every 200 reached no timeout, and writers fell 12 s behind. | Benchmark |
| On a saturated machine, [CPU queueing hid a slow network](slow-machines-and-noise.md#a-slow-machine). Such a machine also made a slow peer flap, and received its leaderships (`SlowMachineTest`, `SlowBrokerDetectorTest`). | Benchmark on separate machines |
| A live broker was [fenced 1.5 s after a controller crash](slow-machines-and-noise.md#a-broker-that-was-fenced-after-a-controller-crash), by a successor that knew few of its delays (`FalseFencingTest`). | Benchmark with 400 brokers |
| A follower that made progress but fell ever further behind stayed in the ISR until 10 s after its window had filled. | Review |
| The connection of a client that left with unread responses and undelivered requests was not closed. | Benchmark |
| A restarted broker queued thousands of eager compilations, so its catch-up ran interpreted and the other brokers of its machine stalled writes for seconds. | Benchmark on separate machines, then a profile |

## Bad input and tools

[fuzzing.md](fuzzing.md) lists the fuzzers' own findings, among them a 20 KB request that stalled the event loop for seconds.

| Bug | Found by |
|---|---|
| Nothing bounded the producer state that one client could create. | Review |
| An ACL that denied a host name or a shortened IPv6 address was stored, and denied nothing. | Review |
| `cluster start` waited in vain for brokers that required TLS or SASL. | Review |
| A private key without line continuations was printed as an unknown configuration key. | Review |
| A workload read `null` as 0, and a topology kept the spaces around a host name. | Variants of sample files |
| Client buffers were bounded per connection only, so many connections exhausted a broker's memory. | Review, then a test on a capped broker |
| A Raft entry with a negative epoch halted its receiver. | Fuzzing |
| OffsetFetch and DescribeConfigs answered repeated entries each time. | Fuzzing; review |
| The segment cleaner allocated an index entry's size without the range check of ordinary reads. | The seeded fuzz run |
| A connection that was between two event loops stayed open when its runtime closed. | A contract test on two cores |
| It still stayed open, with assertions enabled, if it registered while its new loop stopped: Netty lets only that loop close it. | The same test on a saturated machine |
| The client matrix could close its consumers during a failback, and the Java consumer then leaves the moved partitions out of its last commit. The cause is inferred from the client's code. | `SecuredClientMatrixTest` on a busy machine |
| The launcher never synced `node.properties`, so a power cut left it empty on every node. | Real power loss |
| The launcher took a starting child for dead, and a killed one for alive. | System tests |
| Group descriptions showed no owner for partitions during a rebalance, and hosts without the slash that tools strip. | Comparison with Kafka |
| `message.timestamp.after.max.ms` and its counterpart were ignored, so one record with a timestamp in microseconds stopped a partition's retention by time for good. | Comparison with Kafka |
| Topic configuration values were described with the spaces and case that they were set with, brokers described no topic defaults, and an empty assignment list or an infinite quota was accepted. | Comparison with Kafka |

## Found by reading d2bcc586 against Netty's contracts

| Defect | Change |
|---|---|
| A failed `accept` on a client port was repeated without pause, and logged each time: 52,489 times in 3 s on a broker without a free descriptor. Netty suspends a listener for a second after such a failure, but only if auto-read is on, and `AcceptPacer` had just turned it off. | The pacer leaves the listener to Netty after a failure. `AcceptPacerTest` failed before. |

## Found by the independent check of d2bcc586

| Defect | Change |
|---|---|
| A broker that had lost both copies of a producer file went on leading, and stored 178 retries twice although two replicas were intact. The storage format called that a limit. | A lookup or a merge that meets the loss marks the logs unreadable. The leader refuses what it cannot classify, hands over, and copies the log again, which rebuilds the producers from the batches' headers. It does not start a range repair while it has a follower in the ISR, because that would clear the mark. Both cases of `SpilledProducerTest.leaderThatLostItsProducerFilesStoresNoRetryTwice` failed before. |

## Found at full load on separate machines

| Bug | Found by |
|---|---|
| A broker halted if its load ended while a run of over 128 woken fetches was overdue: two runs then took slices of one queue. `FetchCoalescingTest` failed with the same exception before the fix. | An overloaded cluster after an upgrade |
| A producer whose state had been spilled for one partition cost a disk read at its first batch in every other. | The scattered load |

## Still open

The [known issues](../docs/known-issues.md) list every open defect, and [bugs/](bugs) has one file for each that was fixed in whole or in part. This table has the
observations from before feature level 4.

| Defect | State |
|---|---|
| `verify --operations --seed 710018` at d2bcc586 exceeded its failover bound once: 1,323 ms after a controller's pause. Every other promise held over 30 faults and 1.49 million records. | The machine had a load average near 110 on 32 cores. The successor's loop ran tasks of 165 and 248 ms that had 0 and 51 ms of CPU time. Not repeated on a quiet machine. |
| With records of 90 MB and too little CPU, a live broker is sometimes fenced, which fails `LargeRecordTest`. No record was lost or duplicated. | 1 of 5 runs on two contended cores: the heartbeat thread stood still for 989 ms. A checkpoint copied each batch that exceeded its window through a new heap array (`BatchMover.flushWindow`, `CheckpointWriter.writeTailFile`; about 15 per broker and run). Each array started a G1 cycle, and in another run that cycle's next pause waited 533 ms for a safepoint while the array was allocated. Such batches now pass in pieces, but the starved run has not been repeated. |
| The first acknowledgement after a controller failover can take over 1 s if the nodes share a saturated scheduler group with other processes. | 4 of 60 trials. None with the scheduling of `cluster start` or of the systemd unit: see [saturated machines](saturated-machines.md#where-the-second-goes). |
| A librdkafka 2.14 consumer hung in a synchronous commit while brokers failed. | A [deadlock in the client](bugs/librdkafka-deadlock-in-commit.md). |
| With 12 brokers per core, overload or noise still causes an occasional election or false fencing. | See [the measurements of 0.1](measurements-of-0.1.md#400-brokers-on-one-machine). |
| A cold cluster that gets its full load on a scattered layout stalls writes for 5 to 80 s in its first minutes, while the balancer moves 10,000 partitions a minute. After an upgrade from 0.1.0, consumers then fell behind a retention of 120 s in two runs. | The balancer now [slows down](bugs/balancer-ignored-overload.md) for saturated machines, which shortens the stalls. In a profile of one, the compilers took 22% of the time, garbage collection 14% and the event loops 28%. A live broker was fenced in three such cold starts. A third run after an upgrade, with a retention of 400 s, failed too. |
| With 200 producers that each write to every topic, the p99 is 4 to 11 s, and worse than the 3 to 4 s of 0.1.0, although the median is a quarter. | Placement cannot narrow such a load: each of 9,600 connections carries 26 records/s. The tail was not diagnosed. New producers wait when their state grows fast, which is a candidate. |
| At full size, a rack that failed a minute after a machine's power loss stalled one generator for 102 s. | Its partitions lacked two replicas. Why their return took so long is [not established](full-size.md#the-third-keyed-run). |
| 20,000 producer restarts in ten minutes delay an unrelated producer by 106 to 169 ms. | Requests of 1,500 batches and collector pauses on three brokers [add up](stress-latency.md#what-delays-a-record-during-producer-restarts), mostly in the load's first 15 s. Shorter pauses did not lower the worst latency. |
| At 2 GiB, `lag-monitors`, `sparse-replay` and `largest-CreateTopics` of `bench stress` reached 120 to 153 ms on 32 cores, and more on 8. | Pauses, and WAL syncs that grow the file: see [the repeats](stress-latency.md#repeats-at-7d6f2faa). Not repeated on a machine that is large and quiet. |
| With 12 brokers on 8 cores and default memory, compaction fell behind 220,000 updates per second: `compacted-updates` left 1,198 MB, and allows 1,000. | One run. With 3 brokers it left 989 MB. The cause was [not isolated](stress-latency.md#repeats-at-7d6f2faa). |

These were seen in a model's review of the code, and have not been reproduced:

- A compaction that reads a segment with a persistent error other than damage aborts the cleaner's running jobs.
- One invalid TLS file blocks the reload of the other listeners and of the secret.

Model-run tests saw these, and did not repeat or diagnose them:

- A closed Java `group.protocol=consumer` member stayed in its group for 45 s, and groups left partitions unread for over 25 s. [Later runs](unread-partitions.md) traced such stalls to the clients.

They also traced two defects of librdkafka 2.14. An eager member can rejoin during its revoke callback, so that a partition has two owners for about 1 s. A cooperative member that replaces its whole
subscription can fail to rejoin.

## Found by seeded runs of ed4417fe

| Seed | Cause | Change |
|---|---|---|
| 4000030, large | No active controller for 1 s. The only other intact voter was 100 entries behind. Each entry nearly filled the flow control window of eight 32-byte messages, so it synced two at a time. | The window always admits eight entries. A takeover still waits for the catch-up of a voter that its majority needs. |
| 3003187 | The simulator forgot all topics once every controller had failed to start, and a workload threw. | `ClusterNode` keeps the image of its last process. |
| `peers` fuzz input 22 | A broker applied a changed entry in the event that delivered it, before the target had ended the history checks. | The checks of that event are deferred until the frame is known to be rejected. |
| `recoversFullyAfterFailedStartOnFullDisk` | The broker now registers before its first failed write. It had left the ELR when the test wiped the other two, so its election needed an operator. | The test wipes them before the failed start. |

## Found by seeded runs after ed4417fe

| Seed | Cause | Change |
|---|---|---|
| 6000028, large, at b9a1990c | No active controller for 1 s. Two voters lost their links right after each of their elections. Each then had the longest log and won again before the three connected voters ran. | A leader that reaches no majority before its first commit is no candidate for two election timeouts. Without that, the new case in `TakeoverTimeTest` had no leader for 60 s. Lengthening only the suspension after a resignation still took 1.25 s, because such a leader is often superseded first. |
| 6000171, large, at b9a1990c | 47 brokers did not all get their first snapshot within 60 s. A broker that waits for a transfer tries other controllers, and left a fetch behind at each. Each of those later held a transfer slot for 1.5 s. | The broker answers a former source's chunk with `CancelTransfer`. The new case in `ReplicationTest` went from 9.8 to 3.8 simulated seconds. |
| 7002966 at d2bcc586 | A defect of the simulator: its session consumer paused after each reset to the start offset, and for 30 s the record deleter raised that offset again during every pause. | The consumer fetches at once. The seed passes, but on another schedule, and the case has no named test. |
| 3006571 at ee2286aa; 6000162, large, at b9a1990c | A defect of the simulator: `SimulatedCluster.getImage` went back when all controllers restarted, and a workload threw. | The cluster records the latest image after each event, which replaces the image that `ClusterNode` kept. |
