# After a loss of metadata, an old commit bound elected a stale replica

**Found by** a model-run test of the operator's procedures.

**Symptom.** The controllers returned to an image with a commit bound. A replica that had left the ISR since then led alone, with 100 of 600 acknowledged records.

**Cause.** The [earlier fix](lost-metadata-elects-former-isr-member.md) discarded only the proofs of the disks. The bound is a proof too, and the image's set of candidates
can be as outdated as its ISR.

**Fix.** If a broker registers after it has discarded its proofs, the bounds of its partitions are marked as outdated. Such a bound still excludes shorter logs,
but proves no log complete and sets no high watermark, and the election waits for every replica. The mark [ends](fencing-drops-outdated-bound.md) when an election or the leader confirms an ISR of the minimum size.

**Cost.** After that procedure, a partition needs all its replicas or `recover`.

**Test.** `LostMetadataTest.electsNoReplicaByCommitBoundThatTheLostMetadataHadDropped` and `waitsForReplicasThatJoinedTheIsrInTheLostMetadata`.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
