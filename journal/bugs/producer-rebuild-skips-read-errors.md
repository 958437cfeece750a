# A rebuild of the producer state skipped batches that were only temporarily unreadable

**Found by** a model's review of the code.

**Symptom.** In the simulator, a sole replica lost its producer files, and a segment failed with EIO during the rebuild. After the segment had recovered, the retries of its batches were not recognized.

**Cause.** `ProducerRebuild` treated a bad sector like a checksum mismatch.

**Fix.** It gives up at a bad sector. Each later attempt reads that offset first.

**Cost.** If the sector never recovers, the partition refuses the idempotent batches that it cannot classify until retention or DeleteRecords removes that range. Meanwhile the attempts cause a checkpoint every 2 s.

**Limits.** The placeholders of batches that [a checkpoint has skipped](retained-wal-never-read-back.md) have wrong checksums, so a rebuild before their restore still skips them. [The restore causes another rebuild](restored-batch-is-missing-from-rebuilt-producers.md).

**Test.** `ProducerSpillTest`: `rebuildSkipsNoBatchesBehindReadError` and `rebuildsProducersOnceBatchesWithBadSectorsAreDeleted`.
