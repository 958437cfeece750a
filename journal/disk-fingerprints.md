# Telling a disk from its copy

## The problem

Three losses had been filed as indistinguishable from a restart, each with a simulator test that was expected to fail:

- a block-level clone of a cluster that starts first [deletes its original's objects](eviction-proofs.md#copies);
- copies that take the addresses of a whole ISR [lead beside their originals](handover.md#copies-at-the-same-address);
- all replicas lose power, and are [restored to recent images](remaining-limits.md#a-rollback-of-all-replicas-after-a-power-loss-is-not-reported).

**Wrong guess: that the copy and the restart see the same.** They see the same bytes on the disk, but not the same disk. The arguments had considered only evidence in the files and about the machine.

## Options

They were compared by reasoning. Only the last was built.

| Evidence | Result |
|---|---|
| A machine id, a MAC address or the device number | Changes when a volume returns on another host after a power loss, which must need no operator |
| The UUID of the file system, partition or logical volume | A clone copies it |
| The inode and creation time of a file | Finds every copy of the files, and no clone |
| Those, and the WWID or serial number of each device below the file system | Built. The storage assigns it, so it should move with a volume and differ for a clone |

Only a proven difference counts for elections: a device without an identifier proves nothing, and one shared device makes two volumes the same, so that an extended volume or a repaired array is no copy.

## Design

A broker stores its `DiskFingerprint` in `incarnations`. One that finds another there marks its predecessors as having run on another disk. If the last registered one has no final WAL position, the controller detaches it as one with a known copy, and leaderless partitions [remember its disk](bugs/original-disk-returns-after-copy.md).
From there on the copy is treated like one at a new address, which `spec/handover.pml` checks with `-DCOPY`. A cleanly stopped broker can be copied freely, and one original among the ISR and ELR suffices.
The object store gets one token for each device.

At first the registration did not store the fingerprint, to keep it out of every node's image. It does now, because [the file can be lost](bugs/returned-disk-without-history.md).

A model-run review then looked for unchanged disks that count as copies after a reboot:

| Change | Result |
|---|---|
| Device numbers, the paths of a multipath device, some members of an array, a container's mount | No copy |
| All devices are replaced under a running broker, by `pvmove` or member by member | Was a copy after the next power loss. The broker now lists its devices every 5 minutes |
| Another kernel or driver reports another type of identifier for the same device | Was a copy. Only identifiers of the same types are compared now. The bucket's tokens still differ |
| A part of sysfs is unreadable | Stopped the broker's start. It now means no identifiers |
| A file system renumbers its inodes at each mount, or a hypervisor derives serial numbers from slots that change | Still a copy |

## Costs

- After a power loss, a partition whose ISR and ELR are all on copies waits for `confirm-stopped`. So does a restore from a backup of killed or running brokers.
- A platform that changes a file's inode or a device's identifier at a reboot causes that wait too. If it does so on all brokers at once, uploads stop until the claims are deleted.
- One more synced write when a broker first sees level 9.

## Limits

A rollback in place, and a clone whose devices have the same identifiers or none, still equal a restart. The three tests remain expected to fail for those.
The reading of identifiers was tested on constructed sysfs trees, and ran on one virtio disk. No real clone of a cloud or SAN volume was tried.
