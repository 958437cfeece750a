# Large simulation runs

A few hundred seeds before each commit missed every bug that fails about one seed in a thousand. These runs used 40 to 512 cores of
virtual machines, at about one thread-second per seed.

| Commit | Seeds | Failed | What they showed |
|---|---|---|---|
| 4eebcb0 | 19,200 | 44 | 21 slow controller failovers, 8 replicas electable on unsynced state, 3 gaps in the offsets log, and 12 faults of the simulator itself |
| 5e072ef | 102,400 (1000001 to 1102400) | 4 | See below |
| 74b9e66 | 102,400 (2000001 to 2102400) | 3 | Seed 2020630: different images at one offset. Seeds 2080259 and 2096159: a healthy leader refused a request under controller faults alone. The first is a dropped entry ([voter-verification.md](voter-verification.md#stable-entries)), the others a false fencing ([broker-fencing.md](broker-fencing.md#a-broker-that-its-peers-hear)). |
| bc44189 | 18,000 | 10 | An epoch below a forgotten one (1) and a lasting veto (5): see [voter-verification.md](voter-verification.md). In 4 the checker was wrong: it read a winner's log from a disk with a later bit flip (3), or took a delayed victory for the latest (1) |
| 8930758 | 25,000 | 11 | The first with reassignments, voter changes and feature levels. In 6 the checker gave a commit to an epoch that the same leader began later in that event. In 3 the fault budget or the check of halts was wrong. The other 2 are in [bugs.md](bugs.md) |
| b7715bc | 32,000 | 2 | Retention overtook a catch-up for ever. The fault budget wiped all replicas of a topic that only a restarted controller had applied |
| 44f5f05 | 80,000 | 7 | Two were errors of the simulator. For the others see [bugs.md](bugs.md). Three were answers to an ISR proposal or a registration whose entry a rollback then dropped |
| 43a10a4 | 41,600 | 1 | A stall that the previous fix had introduced |
| d28c662 | 102,000 | 1 | Seed 12881370: the simulated operator emptied all three original controllers, two of them no longer voters, and they formed a new cluster. `GenesisGuard` now prevents that |
| 9a75a21 | 7,500 | 0 | |
| 81925a9 | 8,000 | 1 | Seed 20223042 looked like a record lost in compaction. The simulator had taken a restarted broker's old registration for convergence, and read a follower that was outside the ISR and being refilled |
| d5490ee | 58,000 | 0 | |
| eee096c | 3,000 | 0 | |

In the second run and again in the third, 54 more seeds ended early because one controller's rollback lost a committed entry, in a case that
`docs/guarantees.md` then stated as a limit. Such runs now continue. They are not counted as failures. The failover monitor was also loosened between the first two runs, so the
drop from 21 to 0 is due partly to fixes and partly to that.

## Runs on one shared machine

The goal was 100,000 small and 2,000 large seeds on one commit. The large seeds ran, and 30,000 of the small ones: the runs had the lowest priority and got
about 12 of the machine's 32 vCPUs. On average a small seed cost 0.86 CPU-seconds and a large one 4.3 ([simulation-cost.md](simulation-cost.md)).

| Commit | Small seeds | Large seeds | Failed |
|---|---|---|---|
| b9a1990c | 5000001 to 5002000 | 6000001 to 6000300 | Large seeds 6000028, 6000162 and 6000171. All three causes are fixed |
| Seven builds from 2c610098 to 6f405b25 | 17,100 | 1,300 | None |
| d2bcc586 | 7000001 to 7030000 | 8000001 to 8002000 | Seed 7002966, a defect of a workload that is fixed. Large seed 8001102, a takeover of 1.2 s that is still open |
| 333220ac | 7200001 to 7203000 | | None |

No seed violated a safety property. [bugs.md](bugs.md) describes each failure.

## The second run's four failures

The first two are fixed in 74b9e66, each with a named test. Each was replayed once at 5e072ef, and the readings come from its log alone.

| Seed | Symptom | Reading |
|---|---|---|
| 1040560 | A partition stays below its minimum ISR for ever. | One flipped bit in a tail file went unnoticed until just after that replica was elected. The intact replicas cannot catch up across the range, and it does not resign. A product bug: such a leader should give way to an intact eligible replica. |
| 1046462 | Partitions stay without a leader after the faults end. | One broker receives a metadata snapshot every 2 to 3 s and is never current enough to answer the election's question. The controller trimmed the entries after a snapshot while it was still sending it. |
| 1064032 | An empty replica is elected. | Brokers 1 and 3 were rolled back while no controller was active, so no WAL position exposed it, and the election ended 2 s later without the intact broker. That looks like the stated limit of two recent rollbacks, which the fault budget should have refused. It also shows that "recent" can be long. |
| 1066018 | Two controllers have different images at one offset. | A witnessed election after a controller's rollback dropped an entry. It looks like the stated limit, missed by `ControllerRollbackLimit`. |

Seeds 1066018 and 2020630 were later replayed and have the same cause. One controller was wiped and then, before it was verified, rolled back,
which erased its record of lost data. It made a bare majority with a voter that lacked an entry which no broker had. That is the stated limit.
`ControllerRollbackLimit` missed it because it compared the winner with the log before the rollback, which was empty, and not with the log before the wipe.

## Rare paths at d28c662

These are the events that fewer than half of the 102,000 seeds reached. [simulation-design.md](simulation-design.md) lists the paths that no seed reaches, and why.

| Event | Seeds | Occurrences |
|---|---|---|
| `replication.leader_refused` | 1 | 1 |
| `session.registration_dropped` | 66 | 1,089 |
| `replication.missed_tombstones` | 72 | 90 |
| `storage.checkpoint_lost` | 145 | 171 |
| `replication.range_repair_completed` | 258 | 341 |
| `replication.range_unavailable` | 465 | 1,018 |
| `storage.range_patched` | 486 | 1,124 |
| `controller.loop_stalled` | 497 | 780 |
| `supervisor.forked_broker_repaired` | 498 | 509 |
| `controller.resigned_to_standby` | 1,502 | 1,568 |
| `raft.unapplied_entries_discarded` | 1,578 | 2,121 |
| `replication.follower_disk_full` | 1,584 | 7,995 |
| `storage.wal_damage_found` | 2,068 | 2,464 |
| `supervisor.forked_controller_repaired` | 2,085 | 3,116 |
| `storage.unreadable_range_found` | 2,309 | 4,624 |
| `raft.snapshot_transfer_deferred` | 3,251 | 66,589 |
| `raft.voter_change_declined` | 4,155 | 5,454 |
| `replication.proposal_repeated` | 5,074 | 7,120 |
| `controller.recovery_waits_for_live_broker` | 5,100 | 25,651 |
| `controller.leaderless_partition_reported` | 5,112 | 22,895 |
| `supervisor.killed_during_startup` | 6,125 | 7,423 |
| `supervisor.damaged_disk_replaced` | 7,437 | 9,913 |
| `coordinator.read_retried` | 8,324 | 12,054 |
| `replication.handover_proposed` | 10,063 | 17,238 |
| `supervisor.startup_failed_on_io_error` | 10,248 | 26,483 |
| `raft.log_damaged` | 10,530 | 16,727 |
| `replication.old_duplicate_batch` | 10,696 | 61,050 |
| `controller.repair_started` | 11,344 | 30,374 |
| `coordinator.overtaken_commit` | 12,463 | 28,703 |
| `broker.fetch_session_evicted` | 12,679 | 443,262 |
| `replication.epoch_probed` | 12,915 | 44,426 |
| `protocol.memory_limit` | 13,288 | 32,505 |
| `raft.witness_veto` | 14,021 | 371,151 |
| `raft.handover_for_removal` | 14,542 | 24,394 |
| `storage.disk_nearly_full` | 15,314 | 128,625 |
| `replication.catch_up_throttled` | 16,859 | 663,085 |
| `raft.witness_with_lost_data` | 16,902 | 215,450 |
| `controller.position_probe_failed` | 19,253 | 48,582 |
| `protocol.memory_pressure` | 19,428 | 44,196 |
| `controller.stale_attempt_refused` | 20,175 | 230,579 |
| `replication.stale_leader_refused` | 20,264 | 129,730 |
| `raft.majority_yielded` | 20,461 | 35,012 |
| `controller.controlled_shutdown` | 22,153 | 64,612 |
| `broker.produce_deferral_overflow` | 22,940 | 258,135 |
| `raft.election_repeated` | 23,221 | 31,617 |
| `replication.records_expired` | 24,418 | 1,243,694 |
| `coordinator.membership_write_failed` | 24,978 | 76,297 |
| `admin.metadata_refused` | 25,478 | 1,076,074 |
| `raft.voter_removed` | 25,550 | 857,097 |
| `raft.voter_added` | 25,550 | 867,070 |
| `raft.voter_set_appended` | 25,550 | 1,733,262 |
| `raft.foreign_message_dropped` | 25,798 | 299,265 |
| `replication.append_overflow` | 28,934 | 89,063 |
| `controller.request_refused` | 30,864 | 307,310 |
| `session.response_timed_out` | 31,693 | 57,514 |
| `storage.log_compacted` | 33,106 | 3,853,843 |
| `replication.leader_isolated` | 33,304 | 154,557 |
| `controller.reassignment_completed` | 33,750 | 276,268 |
| `protocol.closed_by_handler` | 34,493 | 1,656,127 |
| `replication.log_truncated` | 38,662 | 228,483 |
| `coordinator.state_rebuilt` | 38,899 | 200,023 |
| `raft.snapshot_chunk_buffered` | 39,583 | 3,855,794 |
| `supervisor.halted` | 40,067 | 453,364 |
| `replication.session_deferred` | 43,807 | 2,038,327 |
| `raft.elected_by_supermajority` | 44,860 | 78,585 |
| `raft.elected_by_witnessed_majority` | 48,313 | 104,547 |
| `broker.fetch_session_cache_full` | 48,431 | 7,474,325 |
| `replication.opening_deferred` | 49,008 | 1,535,197 |
| `protocol.idle_connection` | 49,322 | 1,926,743 |
| `raft.leader_crash_detected` | 49,352 | 239,359 |
