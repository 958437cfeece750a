# A member's own timed-out join released its partitions

**Found by** a model-run check of a recorded history, with `group.protocol=consumer`.

**Symptom.** A join timed out during a network cut, and the member joined on a new connection. TCP then delivered the first join. The member was fenced, and another got its partitions without a revocation.

**Cause.** Any join with a known member id counted as proof that the member consumes nothing.

**Fix.** A join on an older connection than the member's last join closes that connection, as for classic static members.

**Left.** By the code, a delayed ordinary heartbeat can restore an earlier subscription. That was not reproduced.

**Cost.** After a coordinator change, a member that joins again on a connection from before that change reconnects once.

**Test.** `StaticMembershipTest.delayedJoinOfConsumerDoesNotReleaseItsOwnPartitions`.
