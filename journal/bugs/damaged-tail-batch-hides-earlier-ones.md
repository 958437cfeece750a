# A replica with a damaged batch inside its tail never rejoined

**Found by** a model-run test of the core.

**Symptom.** It could not save its diverged records: "a read has failed at offset".

**Cause.** A read of the WAL or a tail file failed whole if any batch was damaged. The first batch was readable, so the copy took the error for a transient one.

**Fix.** Such a read returns the batches before the damage, as that of a segment does.

**Cost.** None.

**Test.** `DamageIsolationTest.readOfTailFileReturnsBatchesBeforeDamagedOne`.
