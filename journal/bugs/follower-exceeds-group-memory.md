# A follower's groups exceeded its memory limit

**Found by** a model's review of the code, and shown in the simulator.

**Symptom.** A follower of an offsets partition with a small heap passed its limit for groups, and its leader admitted more.

**Cause.** Each broker checked its own limit, and only as a coordinator. A follower cannot refuse records.

**Fix.** As for [transactions](follower-exceeds-transaction-memory.md): from level 9 a broker tells its peers when its `GroupCapacity` changes, and a coordinator applies the least capacity of its connected followers to groups and transactional ids.
The small growth of existing members is exempt, so that one small follower cannot stop every rebalance of the partition.

**Cost.** A full follower makes new groups of its offsets partitions wait, although their coordinator has memory.

**Not covered.** A replica that is copied to a broker, or that was disconnected, brings the groups that its log already has.

**Test.** `FollowerGroupMemoryTest`.
