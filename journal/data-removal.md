# Every place that removes stored data

Retention and compaction lost records through two mistakes: they acted on metadata that could be stale, and they took data whose age was unknown for
expired. A model then read every other place that deletes, truncates or forgets data, and asked both questions. Nothing in the tables was tested for this review unless it links to a bug.

## Records

| Place | Removes | What makes it safe |
|---|---|---|
| `RetentionSweep` | Records below a new start offset | A [barrier](bugs/retention-under-stale-setting.md), a [confirmed time](bugs/peers-confirmed-shared-clock.md), and [only expired records](bugs/retention-passed-compacted-gap.md). By size it cuts at an extent's start, which may follow compacted offsets, but `retention.bytes` lie after those too |
| `CompactionSweep`, `LogCompaction` | Superseded records and tombstones | The same [barrier](bugs/compaction-under-stale-policy.md) and time, and a [permit](bugs/compaction-outlived-its-policy.md) |
| `DeleteRecordsHandler` | What a client names | A confirmed leader, and at most its high watermark. A stale `cleanup.policy` can admit a request that the current one would refuse, but it removes only what was asked for |
| `FollowerState.applyOffsets`, `LeaderState.adoptOffsets`, `RangeRepair` | Records below another replica's start offset | That offset came from one of the rows above. It counts only within one history: see the [returning replica](bugs/returning-replica-keeps-old-start-offset.md) and the [range repair](bugs/range-repair-adopts-diverged-start-offset.md) |
| `FollowerState.handleStart` | A diverged tail, or the whole log | Leader epochs and no setting. It refuses to go below the high watermark, and [saves the records](bugs/diverged-records-discarded-unsaved.md) after an unclean election |
| `FollowerState.adoptTombstoneHorizon` | The whole log, to copy it again | The log ends below the leader's horizon, so the leader has all that it must keep |
| `FollowerState.isUnfinishedCopy` | The partial log of a replica that a move has added, on a [full disk](bugs/copy-fills-healthy-disk.md) | It has no caught-up epoch, which a follower stores before any acknowledgement that the leader counts. So the leader has not proposed it for the ISR, however stale the metadata is. `handleStart` has saved diverged records and made it a prefix of the leader's log. As for a cancelled move, nothing verifies that the other copies are readable |
| `ReplicaLifecycle` | The log of a deleted topic or a moved replica | Both are committed facts about a topic id, which no later entry revokes. A replica that is added again cannot join the ISR before it has applied its removal. At start-up the image must contain the process's registration |
| `RangePatch` | An unreadable range | The replacement must match the log's epochs and tombstone horizon |

## Files

| Place | Removes | What makes it safe |
|---|---|---|
| `SegmentRewrite`, `SegmentSet`, `Checkpointer`, `WalFileWriter` | Dead blocks, replaced segments and WAL files | Only the store's own synced state decides, and a file goes after the checkpoint that drops it. A rewrite had [spread damage](bugs/rewrite-spreads-damage.md) |
| The cleaner's jobs, when abandoned | Their own output | No checkpoint lists it |
| `Recovery` | Files that the checkpoint does not list, and a WAL after its damage | The logs are marked, and no controller trusts them. It had [dropped intact frames](bugs/bad-sector-in-unused-wal-space.md) |
| `LogFile`, `LogWriter`, `SnapshotFiles` | A torn or uncommitted end of the metadata log, and what a snapshot covers | Raft's log matching, and the snapshot is synced first |
| `SystemSharedMemory` | A process's final WAL position | Without it a replica is unverified, which costs only time |
| `ClusterConfigurator`, `TemporaryCluster` | A removed node's or a temporary cluster's directory | The operator's command |

## State that is forgotten

| Place | Removes | What makes it safe |
|---|---|---|
| `OffsetRetention.ageOffsets` | Unused committed offsets | A node setting and no wall clock, written through the log. It had counted [pauses](bugs/offset-expired-during-pause.md) and missed [subscribers](bugs/offset-expired-despite-subscriber.md) |
| `OffsetRetention.removeDeletedTopics` | Offsets of topics that the image lacks | A leader's image includes its election, and so every topic that an earlier leader knew. Offsets are kept by topic id |
| `OffsetsLogTrimmer` | The offsets log before a checkpoint | The checkpoint is committed and [complete](bugs/mixed-offsets-checkpoint.md) |
| `CheckpointWriter`, `PartitionProducers` | Producers that were idle for `producer.id.expiration.ms` | A node setting and the monotonic clock. A pause of the process counts, so one of a whole day forgets producers whose retries would then be stored again. That is left |
