# The offset commits of a client with a connection pool failed

**Found by** a model-run test of clients: 24 to 29 of 300 commits of kafka-go, without a fault.

**Cause.** A commit on an older connection than the same client's last one may have been overtaken, so the broker closed the connection. It expected a retry from every client but librdkafka.
kafka-go takes any idle connection for a request, and repeats none.

| Option | Result |
|---|---|
| Refuse only Java's commit that way. Let any other wait 300 ms, and drop it only if its connection has closed | Built, and undone. In simulation seed 111 the end of the connection arrived later than that, and offset 7 replaced an acknowledged 8 |
| Accept at once a commit that lowers no offset | A late commit would undo a rewind, and so skip records |
| Accept a connection on which the client has been answered since the newer commit | Untried. It is exact, but helps only a client that sends other requests in between |

**Fix.** A non-member's suspect commit waits until [a probe](../connection-probes.md) shows that its client still has the connection, unless it is Java's, [another named client's, or no progress](proxy-answers-probe-of-late-commit.md).
A pool can also follow a timed-out commit with one on an *older* connection, so every change of connection is suspect now, unless the connection is newer than the last commit.

**Cost.** About 340 ms for a commit that uses another connection than its partition's last one.

**Tests.** `CommitOrderTest.acceptsCommitsOfClientWithConnectionPool`, `dropsOvertakenCommitWhoseConnectionEndIsDelayed` and `confirmedCommitPrecedesCommitThatArrivesDuringItsProbe`.
