# Copies and clones of disks counted as restarts

**Found by** model-run reviews, and reproduced in scenario tests and on real processes.

**Symptom.** After a power loss, recent images of all replicas were elected, and later records were gone without a report. A copy at its original's address led beside it.
A block-level clone of a cluster that started first deleted its original's objects.

**Cause.** A broker with its predecessor's directory id and address was presumed to be a restart, and the object store's tokens covered only inodes.

**Fix.** From feature level 9, [a fingerprint of the files and devices](../disk-fingerprints.md) shows a copy. That entry has the options, costs and limits.

**Tests.** `CopiedDiskTest`, `BlockDevicesTest`, `HandoverTest.electsCloneOnOtherVolumeAtAddressOfSoleReplicaOnlyAfterConfirmation`,
`TierCopyTest.changesNoObjectIfCloneOnOtherVolumesStartsFirstAtSameAddresses` and `RecoverCommandTest.electsCopiesOfAllDisksOnlyAfterConfirmation`.
