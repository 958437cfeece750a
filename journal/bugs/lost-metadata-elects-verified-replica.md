# After a loss of metadata, a broker that had been down throughout led at once

**Found by** a model's review of the code.

**Symptom.** Broker 1 crashed before the lost changes, and returned after the procedure with its `metadata/`. The partition had waited for it, and elected it over two longer logs.

**Cause.** An [outdated bound](lost-metadata-keeps-commit-bound.md) was no proof, but a verified disk still was.

**Fix.** While the bound is outdated, no log has a proof.

**Cost.** Such a partition waits for every replica even after a clean shutdown.

**Test.** `LostMetadataTest.electsNoVerifiedReplicaThatWasDownDuringTheProcedure`.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
