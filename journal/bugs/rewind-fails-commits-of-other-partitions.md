# A pool's rewind of one partition failed the commits of the others

**Found by** a model-run test of the [refusal of late commits behind a proxy](proxy-answers-probe-of-late-commit.md), which caused it.

**Symptom.** Three goroutines of one kafka-go `Client` committed one partition each, without a fault. Partition 0 was rewound at every tenth commit, and 7 to 11% of the other two's commits failed with `unexpected EOF`. No offset was wrong.

**Cause.** `CommitOrder` kept the time of the last rewind for the whole group, and refused every older connection for every partition.

**Fix.** It keeps that time for each partition. A rewind counts for all partitions of its request, because a row that repeats the stored offset may rewind from a timed-out commit. The time of a coordinator change still counts for the whole group.
The other two partitions then had no failure, in two runs.

**What still fails.** Each of these looks like a late commit whose probe a proxy answers, so it loses its connection, and the application must repeat it:

- A pooled commit that lowers an offset or changes only its metadata, unless it uses the partition's last connection or a new one.
- That partition's next commit on each older connection. With the first case, that was 13 and 14% of the rewound partition's commits, and 13% where three of four commits changed only the metadata.
- Each connection's first commit after a coordinator change.

**Cost.** One map entry for each partition that a non-member has committed. The open case of a late, higher commit behind a proxy is no longer refused by chance when a separate request has rewound another partition. That commit is exactly the progress that must succeed.

**Tests.** In `CommitOrderTest`, `acceptsProgressOfPoolAfterRewindOfAnotherPartition` fails without the fix. `keepsUnchangedOffsetOfRewindOfSeveralPartitionsBehindProxy` and `acceptsRewindOfPoolOnlyOnLastOrNewConnection` keep the refusals.
`acceptsRewindOfPoolOnOlderConnection` and `acceptsNewMetadataOfPoolOnOlderConnection` are expected to fail.
