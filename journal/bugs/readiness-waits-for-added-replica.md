# A broker was not ready because of a replica that was only being added

**Found by** a model's review of the code.

**Symptom.** `/health/ready` of a restarted broker stayed 503 while a partition that was moving to it had no leader.

**Cause.** Added replicas were left out of the count of lagging partitions, but not out of that of leaderless ones.

**Fix.** Both counts leave them out.

**Cost.** None.

**Test.** `ReadinessTest.ignoresLeaderlessPartitionToWhichBrokerIsBeingAdded`.
