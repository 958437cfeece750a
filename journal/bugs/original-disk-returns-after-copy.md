# Original disks that replaced their copies got no leader

**Found by** a model-run test of [disk fingerprints](../disk-fingerprints.md), in 4 of 4 runs.

**Symptom.** All brokers lost power and started on copies. The operator read the warning and put the original directories back. The partitions stayed without a leader until `confirm-stopped`, and needed `recover` too if the copies had written another topic.

**Cause.** The controller had dropped the address of the original's process, so no successor could end it. It also judged the original by the copy's WAL position.

**Fix.** The detached process keeps its address, and has the flag `hasKnownCopy`. A copy's registration makes each leaderless partition remember the original disk, as an empty disk's does. The returning original
rejoins the ELR of those partitions, and is no candidate in the others. A partition also remembers the disk of its last leader, if the registration itself deposes it. A copy of a remembered disk no longer counts as that disk unless its broker had ended provably.

**Rejected.** Only ending the detached process: an original whose WAL is longer than its copy's would be elected in a partition that only the copies had written.

**Cost.** One history for each leaderless partition of a copy, until it has a leader. A partition that still had another leader when the copy registered does not remember that original, so one original may not suffice without `confirm-stopped`.

**Tests.** `CopiedDiskTest.electsOriginalsThatReplaceRegisteredCopies` and `electsNoOriginalInPartitionThatOnlyCopiesHaveHeld`.
