# Witnesses with full disks blocked the election of a controller

**Found by** a model-run test of the control plane.

**Symptom.** Another writer had filled the disks of two of four brokers. After one of three controllers crashed, none became active, so no deletion could free the space.

**Cause.** A vote writes a new file. The full brokers stayed unfenced, and so stayed witnesses.

**Fix.** If the disk is full, a witness overwrites `quorum-state` in place. Padded varints give the file a constant size within one sector, so the write is atomic,
and the format is unchanged. The vote overtakes entries that wait for space, and a sequence number keeps their older state from replacing it.

A copy-on-write file system can refuse that write too, so the active controller still prefers brokers that are not full. A first version of that preference kept a
stopped witness rather than name a nearly full one, which a model-run test of the operator's tools found: the loss of another rack then ended the quorum.
It now applies only if all its witnesses are live.

**Cost.** One metadata entry when a witness's disk fills or is freed, and one write at a broker's start.

**Test.** `BareMajorityTest.electsControllerWhileDisksOfHalfOfBrokersAreFull`, `electsControllerWhileDisksOfMostBrokersAreFull`,
`keepsVoteOfFullDiskAcrossPowerLoss` and `replacesStoppedWitnessByNearlyFullBrokerOfItsRack`.

**Unpadded files.** A witness whose disk had had no free byte since its upgrade kept the shorter file of level 4, and could not vote. A model-run test of the upgrade showed that on real processes.
Growing the file with its new contents is not atomic. It now grows by zeros, for which its last block has space, and is overwritten after a sync. The reader accepts those zeros.
Release 0.8.0 does not, so a power loss between the two syncs, followed by a rollback, counts as a damaged disk. Padding in `convert` was rejected, because a cluster that was upgraded release by release never runs it.

`BareMajorityTest.electsWithBareMajorityBesideUnpaddedStatesOnFullDisks` and `QuorumStateFileTest` show it. The first now allocates disk space in sectors, as file systems do, instead of bytes.
