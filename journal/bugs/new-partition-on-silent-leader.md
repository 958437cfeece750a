# Partly open: a leader that reaches no controller kept an unwritable partition

**Found by** a model-run test of the core.

**Symptom.** Half of the brokers reached their peers but no controller, so they stayed unfenced. A new topic got leaders on them, and those partitions were unwritable
throughout the cut, although two ISR members were connected. So were the partitions of such a leader whose disk, or whose follower's disk, was full.

**Cause.** `DisconnectedLeaderMoves` [replaced a silent leader](half-cut-blocks-writes.md) only if the partition had an ELR.

**Fix.** It asks the connected ISR members of every partition that a silent broker leads. One that has not followed the leader in the current epoch takes over, with the same ISR.
So does one with disk space if another member is recorded as full.

**Open.** Only a broker's own heartbeats report its full disk, so a leader that fills up during the cut stays. Moving every partition of a silent leader was tried and withdrawn: it also moves healthy ones, and
some before the 3 s for which such a broker is promised to serve.

Placement still uses every unfenced broker, so a new partition with two of three replicas on silent brokers waits for the end of the cut.

**Cost.** One position request to each connected peer of a silent broker every 2 s. The new partition waits up to 4 s.

**Test.** `PartialCutTest.replacesLeaderOfNewPartitionWhileHalfOfBrokersReachNoController` and `replacesLeaderWithFullFollowerWhileHalfOfBrokersReachNoController`. `replacesFullLeaderWhileHalfOfBrokersReachNoController` is expected to fail.
