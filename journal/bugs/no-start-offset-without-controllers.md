# Without controllers, a partition with a dead follower refuses its start offset

**Found by** a model's review of the design.

**Symptom** Only consumers that already have a position can read the partition.

**Cause** The leader observes the same as if it were cut off from the controllers and that follower. Then the follower leads, and may have acknowledged a DeleteRecords.

**Fix** None. An attempt let an unconfirmed leader report its start offset. That made the test below pass, and `keepsNoClientWhenCutOffTogetherWithOneFollower` fail. That test stages the second run, in
which the answer would be stale. Reports from peers are no proof either, because a whole cell can be cut off.

The remaining ISR member adds no evidence: in that test it follows the leader throughout, while the third replica is elected, gains two new replicas and deletes the record.
Nor do the witnesses alone, because four of five controllers commit without them, nor refused connections, which a firewall produces too. While no controller is reachable,
any answer is therefore stale in a run that the leader cannot distinguish. The same holds for the end offset.

A proof exists only while some controllers run: those and half of the witnesses intersect every quorum, and could confirm that nothing newer is committed. That needs a new request to the witnesses, and a rule for
uncommitted entries and voter changes. It was not built, and would not help in the test below, where no controller runs.

Two other designs give up more than they gain. A lease that a successor must wait for would bound the outage that it covers by the failover time, and make safety depend on clocks. A DeleteRecords that waits for
every former replica would keep the answer current, but would stall while any of them is down, and retention raises the start offset too.

**Test** `UnconfirmedLeaderTest.reportsStartOffsetWithoutControllersAndOneFollower` is expected to fail.
