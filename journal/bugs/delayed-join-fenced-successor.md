# The delayed JoinGroup of a stopped static member fenced its successor

**Found by** a model's review of the code.

**Symptom.** A restarted static member got `FENCED_INSTANCE_ID`, which is fatal, although it was the only live process with that id.

**Cause.** The predecessor's first JoinGroup took effect after the successor's, as it can behind a stalled request or on a slow link, and the later request won.

**Fix.** A JoinGroup or ConsumerGroupHeartbeat does not replace a static member that has joined on a newer connection. Its own connection is closed, as for an [overtaken commit](overtaken-commit-after-other-commits.md).
After a change of the coordinator or of the group's protocol, the time of that change stands for each member's connection. A first fix missed those cases, and the ConsumerGroupHeartbeat.

**Cost.** A live client that takes over an instance id on an older connection reconnects once.

**Test.** `StaticMembershipTest.delayedJoinOfPredecessorDoesNotFenceItsSuccessor` and `delayedJoinOfEitherProtocolDoesNotFenceClassicSuccessor`.
