# A timed-out offset commit replaced a later one after a coordinator change or another client's commit

**Found by** a review of the documented limits.

**Symptom.** A late commit that raised the offset undid a rewind if the coordinator had changed in between. A late commit was also accepted once another client had committed.

**Cause.** `CommitOrder` knew only each partition's last commit, and compared with an earlier coordinator's only if the offset fell.

**Fix.** It keeps each committer's newest connection among the replaced commits. That map is bounded: former members are dropped, and other committers merge into one bound.
A connection that is older than the leadership is closed before it replaces an earlier leader's offset, whatever the value. Storing the order of connections with each commit would not help:
a live client's shared connection to the new coordinator is older than its connection to the previous one, too. A non-member's commit waits 300 ms whenever another client's commit arrived
after its connection was opened. The order is kept for as long as the broker leads, so reverting the groups closes no connection.

**Cost.** A client that shares its coordinator's connection with other requests, as Sarama and KafkaJS do, reconnects once after a coordinator change. Non-members that take turns on one partition wait 300 ms at each turn.

**Test.** `CommitOrderTest`.
