# A rebuilt replica knew 715 producers instead of 1,000

**Found by:** a model-run test of storage.

**Symptom:** After DeleteRecords and a reassignment, 285 of 1,000 retries were stored twice.

**Cause:** `ProducerTable.encodeHeaders` stopped at 5,000 headers, but a history in memory holds more than five batches.

**Fix:** It encodes at least 1,000 producers, without their obsolete batches, and ranks them by their last deleted batch.

**Cost:** The message has up to 1.3 MB instead of 300 KB if every producer has batches of four leader epochs.

**Test:** `ProducerSpillTest.passesThousandBusyProducersToReplicaThatLacksTheirBatches`.
