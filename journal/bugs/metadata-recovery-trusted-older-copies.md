# `recover-metadata` took older copies of disks for intact replicas

**Found by** a model-run test of real processes, in 2 of 2 runs of each form.

**Symptom.** The controllers' data was lost, and both ISR members were on older copies of their disks. After the recovery the third, lagging replica was elected cleanly, and 100 of 300 acknowledged records were gone although the originals had survived.
In a second form, a partition that waited for a confirmation of its copies was elected without one. In a third, damage in their WALs had removed the ISR members' logs from the inventories, so they counted as empty and intact.

**Cause.** An inventory does not show that its directory is an older copy. The plan took any undamaged ISR member as proof that the best log is complete, and made that log's broker a verified ELR member.
The controller did find the copies at their registrations, but the election no longer depended on them. The plan also cleared the bits that made unconfirmed copies count.

**Fix.** Only a broker whose own log proves that it is complete becomes a verified member. If no holder of the best log does, the members that gave the proof form the ELR, and the election waits for them and that holder.
A replica that was unverified stays so while its broker has a detached process.

**Second fix.** A model-run test reached the limit below within one history. A crashed leader's uncommitted tail continued the members' logs, and so became the best log, with which theirs conflicted: 100 of 200 acknowledged records were gone.
Within one history, the continuation of a replica outside the ISR and ELR is no longer chosen. That tail is truncated, as after any election (`CopiedDiskTest.metadataRecoveryElectsNoUncommittedTailOnEvidenceOfOlderCopies`).

**Open, and a regression of the second fix.** If the other nodes have run on a backup, and damage ends a broker's metadata log where the histories diverge, the two count as one history. That broker's acknowledged records then count as a tail, and are saved in `diverged/` (`HiddenDivergenceTest`).
A repair needs the damage in the inventory, and was not tried. The second fix stays, because its case needs neither damage nor a start before the recovery.

**Rejected.** The history, WAL position and fingerprint in the inventory: a new format, and a second implementation of `DiskCheck`.

**Cost.** After a recovery, a replica from outside the last known ISR and ELR no longer leads alone, even with an equal log.

**Limit.** A member whose log conflicts with the best one, as after diverged histories, cannot be a candidate. If only such members gave the proof, the best log is still elected on their inventories.
In the third form the partition now waits, as a run of real processes showed, but `build` does not list it.

**Tests.** `CopiedDiskTest.metadataRecoveryElectsNoLaggingReplicaOnEvidenceOfOlderCopies` and `metadataRecoveryDoesNotConfirmWaitingCopies`.
