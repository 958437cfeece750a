# A rebuilt replica recovered a high watermark below its compacted gaps

**Found by** a model-run test of storage.

**Symptom** A replica of a compacted topic crashed soon after its rebuild, and led alone with high watermark 0. It served nothing, and no follower accepted its batches.

**Cause** A follower accepts a gap only below its leader's high watermark. That reached the WAL only with the next batch or checkpoint, and cannot advance below the min ISR.

**Fix** A batch after a gap raises the high watermark to its base offset, also when the WAL is replayed, so both are durable together.

**Cost** None.

**Test** `DurabilityTest.recoversHighWatermarkAboveCompactedGaps`
