# The retry of a restored batch was stored again

**Found by** a model-run test of storage.

**Symptom.** A sole replica's checkpoint skipped a batch in a bad WAL sector. Then its producer files failed, and it rebuilt the state. A restart restored the batch, and its retry was stored too.

**Cause.** `ProducerRebuild` skips the placeholder as a corrupt batch, and the restore's patch did not change the producer state.

**Fix.** `SkippedDataRestore` marks a log `LOST_PRODUCERS` in the checkpoint of its patch, if the state was rebuilt after the batch was skipped.
A rebuild that waited for the restore instead would refuse idempotent batches until a restart, or until their deletion if the sector never recovers.

**Cost.** A second rebuild, during which the partition refuses the idempotent batches that it cannot classify.

**Second fix.** A retry between the first rebuild and the restore was still stored. A checkpoint now copies each skipped batch's producer state into `SkippedData`, where a rebuild finds it.
Feature level 5 has no such field. There the rebuild waits for the restore or the deletion, as it does at a bad sector of a segment.

**Test.** `ProducerSpillTest`: `rebuildsProducersAgainAfterSkippedBatchIsRestored` and `restoreKeepsProducersThatWereRebuiltBeforeBatchWasSkipped`.
`acceptsNoRetryOfSkippedBatchBeforeItIsRestored` covers the second fix.
