# A replaced static member took its partitions back from a successor with the other protocol

**Found by** a model-run test of clients, as a lead.

**Symptom.** Two running Java consumers with one `group.instance.id` and different protocols replaced each other repeatedly. Both held all partitions for 27 of 30 s.

**Cause.** Two requests of a replaced member got `UNKNOWN_MEMBER_ID`, after which a client joins again: a classic member's commit to a consumer group,
and a ConsumerGroupHeartbeat to a group that its classic successor had made classic.

**Fix.** Both get `FENCED_INSTANCE_ID`. A successor that commits before it has joined is not fenced.

**Cost.** None. A heartbeat that omits the instance id still gets `UNKNOWN_MEMBER_ID`. That member joins again, and its successor is fenced.

**Test.** `ProtocolChangeTest.fencesCommitOfReplacedClassicMember`, `fencesHeartbeatOfReplacedMemberAfterGroupHasBecomeClassic` and `doesNotFenceStaticMemberThatCommitsBeforeItJoins`.
