# A replaced static member took its partitions back from a successor with the other protocol

**Found by** a model-run test of clients, as a lead.

**Symptom.** Two running Java consumers with one `group.instance.id` and different protocols replaced each other repeatedly. Both held all partitions for 27 of 30 s.

**Cause.** Two requests of a replaced member got `UNKNOWN_MEMBER_ID`, after which a client joins again: a classic member's commit to a consumer group,
and a ConsumerGroupHeartbeat to a group that its classic successor had made classic.

**Fix.** Both get `FENCED_INSTANCE_ID`. A successor that commits before it has joined is not fenced.

librdkafka 2.14 omits the instance id from most heartbeats, so it still got `UNKNOWN_MEMBER_ID`, joined again and fenced its successor, in 2 of 2 runs. It keeps its member id.
The id of a classic successor now contains a hash of that id, and the join gets the fatal `UNRELEASED_INSTANCE_ID`. In 2 of 2 runs the predecessor stopped, and the successor kept the partitions.

**Cost.** None. A predecessor that is silent until its successor has restarted too is not recognized, and takes the instance id like a new process.

**Test.** `ProtocolChangeTest.fencesCommitOfReplacedClassicMember`, `fencesHeartbeatOfReplacedMemberAfterGroupHasBecomeClassic`, `refusesJoinOfConsumerMemberThatAClassicOneHasReplaced` and `doesNotFenceStaticMemberThatCommitsBeforeItJoins`.
