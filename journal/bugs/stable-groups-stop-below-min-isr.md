# Below the min ISR, one group's change stopped the stable groups of its offsets partition

**Found by** a model-run test of clients, as a lead.

**Symptom.** With a commit in flight when the ISR shrank, one JoinGroup or a coordinator change made every heartbeat fail until a second replica was in sync.
librdkafka gives its partitions up after a session timeout of such errors.

**Cause.** Heartbeats needed a shard, which opens only once the whole log is committed.

**Fix.** Without a shard, a confirmed leader answers from the committed membership if the heartbeat changes nothing, and no undecided record changes that group's members.
Members that are in a rebalance still get a retriable error.

**Cost.** Each such heartbeat confirms the leadership, as OffsetFetch does.

**Test.** `StalledLogHeartbeatTest`.
