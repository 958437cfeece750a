# Witnesses with full disks blocked the election of a controller

**Found by** a model-run test of the control plane.

**Symptom.** Another writer had filled the disks of two of four brokers. After one of three controllers crashed, none became active, so no deletion could free the space.

**Cause.** A vote writes a new file. The full brokers stayed unfenced, and so stayed witnesses.

**Fix.** The active controller selects witnesses of which most are live and not full, if the limit per rack or host permits such a set.

Still open: without such a set, the election needs one controller more than a majority, or free space. The vote would need a preallocated file with a writer of its own,
which was not attempted.

**Cost.** One metadata entry when a witness's disk fills or is freed.

**Test.** `BareMajorityTest.electsControllerWhileDisksOfHalfOfBrokersAreFull`. The open case is marked as expected to fail beside it.
