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

**Still open.** A witness whose disk has had no free byte since its upgrade keeps the unpadded file of the earlier release, and cannot vote, as in that release.
A vote can lengthen that file, which is not atomic. A bare majority then needs free space or one more controller.
`BareMajorityTest.electsWithBareMajorityBesideUnpaddedStatesOnFullDisks` is expected to fail.
A model-run test of the upgrade showed it on real processes, where `safe-to-stop` also counted those witnesses. Growing the file in place was rejected:
a power loss between its data and its size would leave a checksum mismatch, which counts as a damaged disk.
