# KafkaJS resumed a session timeout after the min ISR was restored

**Found by** a model-run test of clients, as a lead.

**Symptom.** KafkaJS commits after each batch, so it stops reading while `__consumer_offsets` is below its min ISR, on Kafka 4.4 too.
After the recovery it stayed idle for 30 s, and on Kafka for less than 12 s.

**Cause.** Once its retries are exhausted, KafkaJS leaves the group and joins as a new member. The removal could not be written and was forgotten,
as was the member's silence. The new member waited for a whole session timeout of the old one.

**Fix.** `PendingLeaves` keeps a LeaveGroup request until it has succeeded or its member has sent a heartbeat of either protocol or a JoinGroup. The JoinGroup of a new member repeats it.

**Cost.** The requests are only in the leader's memory. After a coordinator change, or if no member joins, the session timeout removes the member as before.

**Test.** `ProtocolChangeTest.newMemberDoesNotWaitForOneThatLeftBelowMinIsr` and `keepsMemberThatContinuesAfterItsLeaveRequestFailed`.
