# Proving that a client still waits

**Problem.** Commits, deletions and the original transaction protocol have no sequence number. A request that has timed out can arrive after its successor, and the only sign is that its client has closed that connection.
The broker either closed every suspect connection, which [fails a pool](bugs/pooled-connections-lose-commits.md) and [KafkaJS](bugs/coordinator-change-fails-kafkajs-transaction.md), or waited for the connection's end, which can be later than any wait.

| Option | Result |
|---|---|
| Wait 300 ms for the end | Built earlier, and undone. In simulation seed 111, offset 7 replaced an acknowledged 8 |
| Trust two connections that were open at once | Not built. A pool also abandons requests, and then uses any other connection |
| Trust an earlier request on the connection | Not built. It can be delayed too, and a pool sends none |
| Answer with a retriable error | Not built. kafka-go and KafkaJS's EndTxn do not retry |
| A TCP keepalive | Not built. A closed socket with unsent data acknowledges it |
| Send the first byte of the response early | Built |

**The probe.** The first byte of a response's length is 0 below 16 MiB, so it can leave before the request is decided. A kernel answers data for a closed socket with a reset, also while that socket's own end is still queued.
An acknowledgement therefore proves that the client had the connection open after the request arrived. The broker polls `TCP_INFO` for it. A probe that has none within 5 s fails.

The proof is about the moment of the probe, and the client may time out just after it. So a commit leaves out the partitions that others have committed since, and counts as preceding them. An InitProducerId or EndTxn that was overtaken meanwhile loses its connection.
A deletion is applied, because refusing it would fail most OffsetDelete requests in a busy group.

**What stays.** Java, and all members, repeat their requests, so their connections are still closed. A proxy that terminates TCP acknowledges for its client, so the 300 ms wait still precedes the probe wherever a wait or a close did before. That was too little for commits, and [most of their closes are back](bugs/proxy-answers-probe-of-late-commit.md).
Without epoll, the probe only checks that the channel is open. KafkaJS keeps the connection of a request that has timed out, so the probe proves nothing about its batches and offsets.

**Cost.** The client's delayed acknowledgement, up to 40 ms on Linux. A request that needs no probe pays one null check.

**Measured** on real processes, with sockets that were closed without a FIN: none of 30 late batches joined the next transaction, and none of 5 late deletions applied. On open sockets all did. The real kafka-go failed none of 300 commits.

**Tests.** `PeerProbeTest` closes a real socket whose end is queued behind unread data. The simulator's kernels answer probes in the same way.
