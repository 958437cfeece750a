# One DescribeAcls or DescribeConfigs halted every broker

**Found by** a model-run test of clients.

**Symptom.** A stock client listed 190,000 ACLs, or described 12,000 topics with different settings. It retried on each broker, and each exited with
`OutOfMemoryError` at 512 MiB.

**Cause.** A handler built its whole response as objects, at several times the encoded size, before `ResponseWorker` checked that size.

**Fix.** A handler returns a `ListResponse`, whose entries are created and encoded one at a time, up to `connections.max.memory.bytes`. Both requests now succeed.
CreateTopics, OffsetFetch, and the lists and descriptions of quotas, users, groups, reassignments and configuration resources use it too.

DeleteAcls limits its matches before it copies them. What it, ListGroups, the descriptions of groups, DescribeLogDirs and ElectLeaders collect before their
response is charged to the connection (`RequestContext.chargeMemory`).

**Cost.** At 512 MiB, one DeleteAcls removes at most about 35,000 ACLs with short names. Topics with equal settings no longer share their descriptions.

**Test.** `ListResponseEncoderTest`, `LargeResponseTest` and `KafkaServerTest.chargesHandlerMemoryUntilRequestIsComplete`.
