# Two failed disks on different nodes suspended replica repair

**Found by** a model-run test of storage.

**Symptom.** With 2 of 9 disks down and a limit of 25%, the controller logged that 2 nodes were down, and rebuilt nothing.

**Cause.** `ReplicaRepair` counted a node as down if any of its brokers was.

**Fix.** A node counts by the share of its brokers with replicas that are down.

**Cost.** None.

**Test.** `SeveralDirectoriesTest.rebuildsOneFailedDiskOnEachOfTwoNodes`.
