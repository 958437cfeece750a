# `decommission` and `rolling-restart` waited for a broker whose disk was full

**Found by** a model-run test of the operator's tools.

**Symptom.** `decommission` chose a full broker as a receiver although others had space, and did not end. `rolling-restart` waited for leaderships that the controller keeps from such a broker.

**Cause.** The commands knew only fencing and cordons.

**Fix.** They read each broker's free space and reserve. A broker that would pause a copy receives none, and `rolling-restart` names it and ends.

**Cost.** One DescribeLogDirs request to each broker for a plan. A move whose receiver fills up afterwards still waits for space.

**Test.** `OperationReportsTest.waitsForNoBrokerWhoseDiskIsFull`.
