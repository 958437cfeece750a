# A closed member stayed in its classic group beyond its session timeout

**Found by** a model-run independent check.

**Symptom.** A librdkafka client that closed during a rebalance stayed for 16.4 s, where the bound was 15 s.

**Cause.** A parked JoinGroup suspended the session, also after its connection had closed, and the response started a whole new one.

**Fix.** The session runs from the end of the connection. The request stays parked, because the other members would otherwise wait for that session to expire.
A related lead: after a coordinator change, a static member that had missed the rebalance was removed at the rebalance timeout. Only its session timeout removes it now.

**Cost.** None.

**Test.** `PartitionOwnershipTest.countsSilenceFromTheEndOfAParkedRequestsConnection`, `StaticMembershipTest`.
