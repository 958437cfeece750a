# The offset commits of a client with a connection pool failed

**Found by** a model-run test of clients: 24 to 29 of 300 commits of kafka-go, without a fault.

**Cause.** A commit on an older connection than the same client's last one may have been overtaken, so the broker closed the connection. It expected a retry from every client but librdkafka.
kafka-go takes any idle connection for a request, and repeats none.

**Fix.** A non-member's commit is refused that way only for Java. Any other waits 300 ms, and is dropped only if its client has closed the connection. The rule for members is unchanged.

**Not chosen.** Accepting at once a commit that lowers no offset would let a late commit undo a rewind.

**Cost.** Such a commit takes 300 ms longer. A late commit of another client's standalone consumer is applied if the end of its connection arrives more than 300 ms after it.

**Test.** `CommitOrderTest.acceptsCommitsOfClientWithConnectionPool`.
