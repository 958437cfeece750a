# Partly open: a leader that reaches no controller kept an unwritable partition

**Found by** a model-run test of the core.

**Symptom.** Half of the brokers reached their peers but no controller, so they stayed unfenced. A new topic got leaders on them, and those partitions were unwritable
throughout the cut, although two ISR members were connected. So were the partitions of such a leader whose disk, or whose follower's disk, was full.

**Cause.** `DisconnectedLeaderMoves` [replaced a silent leader](half-cut-blocks-writes.md) only if the partition had an ELR.

**Fix.** It asks the connected ISR members of every partition that a silent broker leads. One that has not followed the leader in the current epoch takes over, with the same ISR.
So does one with disk space if another member is recorded as full.

A leader that filled up during the cut still stayed, because only its own heartbeats reported that. From level 9 it tells its peers, whose heartbeats pass it on, and `FullBrokerMaintenance` moves its leaderships as for any full broker.
Only the broker itself withdraws the report. Moving every partition of a silent leader was tried and withdrawn: it also moves healthy ones, and some before the 3 s for which such a broker is promised to serve.

A model-run test then found that these moves chose any ISR member, also a silent one, which never learned that it led. Those partitions stayed unwritable after the space had returned.
Only a broker that a controller observes alive is a candidate now, and without one the leader stays (`replacesFullLeaderOnlyWithBrokerThatReachesControllers`).

Placement used every unfenced broker, so a new partition with two of three replicas on silent brokers waited for the end of the cut. `ReplicaPlacer` now treats a broker that was silent at two position checkpoints like a fenced one.

**Open.** If a partition's only replica that reaches the controllers stops, the other two cannot learn of the smaller ISR. For them it is the loss of an ISR member without a controller majority, and
they may have no peer left that reaches a controller. It would take a relay of metadata and ISR proposals through arbitrary brokers, which was not built. `safe-to-stop` refuses that stop.

**Cost.** One position request to each connected peer of a silent broker every 2 s, and one byte for each peer in a heartbeat. A partition that is created in the first 4 s of the cut, or assigned explicitly, can still wait.

**Test.** `PartialCutTest`: `replacesLeaderOfNewPartitionWhileHalfOfBrokersReachNoController`, `replacesLeaderWithFullFollowerWhileHalfOfBrokersReachNoController`, `replacesFullLeaderWhileHalfOfBrokersReachNoController`
and `placesNoReplicaOnBrokerThatReachesNoController`. `staysWritableAfterStopOfOnlyReplicaThatReachesControllers` is expected to fail.
