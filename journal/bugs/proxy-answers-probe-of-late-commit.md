# Behind a proxy, a timed-out commit replaced a later one

**Found by** a model-run review of the tests that the [probe](../connection-probes.md) had changed. Release 0.8.0 did not have it.

**Symptom.** A non-member's commit of 10 timed out, and it committed 20 on a new connection. A proxy that terminates TCP then forwarded the first commit, and its end over 300 ms later. The stored offset was 10.

**Cause.** To [serve kafka-go's pool](pooled-connections-lose-commits.md), the broker probed every client but Java instead of closing its connection. A proxy answers the probe, so it proves nothing about the client.

| Option | Result |
|---|---|
| Close for every client but librdkafka, as 0.8.0 did | Right, but fails a tenth of kafka-go's commits without a fault |
| A longer wait | The end can be later than any wait |
| A proof through the proxy | It needs a second request, and kafka-go sends none |
| Recognize a pool by connections that were busy at once | Not built. A proxy can deliver an earlier request late too, and a pool also abandons requests |
| Close, unless the client may have a pool and the commit is plain progress | Built |

**Fix.** A commit that may have overtaken its own committer loses its connection again, for every named client but librdkafka. That of an unnamed client does if it lowers an offset, changes only its metadata, follows a pending commit,
or uses a connection that is older than its partition's last rewind or than a coordinator change. This is decided after the probe, so it covers a commit that arrives during the wait. Once a committer has returned to an older connection, its newer ones are suspect too.

**What remains.** An unnamed client stores 20, times out with 30, and stores 25. Behind a proxy, the late 30 is exactly what a pool sends as its next commit, so it is stored. No rule can accept one and refuse the other. The offset is one that this client has asked to commit.

**Cost.** A pool's rewind or change of only the metadata can fail. So can each pooled connection's next commit of [that partition](rewind-fails-commits-of-other-partitions.md), and its first after a coordinator change. In 0.8.0 they did too. A non-member's commit looks up each stored offset once more.

**Tests.** The cases of `CommitOrderTest` that end in `BehindProxy`. `dropsHigherOvertakenCommitOfUnnamedClientBehindProxy` is expected to fail.
