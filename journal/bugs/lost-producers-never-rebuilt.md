# A sole replica never repaired its lost producer state

**Found by:** a model-run review, with a script on real processes.

**Symptom:** A leader alone in its ISR forgot the producers, and stored their retries twice. With an unreadable block as well, it refused every new
idempotent producer. Its compactions never completed. No scrub read the producer files.

**Cause:** The only repair was to clear the mark. That needed a range repair to end, and left the damaged file, which the next compaction found again.

**Fix:** The cleaner job `ProducerRebuild` derives the state from the log's batches, and its files replace the old ones for that log. It skips
unreadable batches only if the partition has no other replica. Each scrub pass merges all producer files, which rewrites both copies.

**Cost:** Batches that memory cannot classify are refused, retriably, until the log has been read at the cleaner's rate. Of the producers whose
batches are deleted, only the latest that the old files still hold remain. A retry of another is stored again, as an `@ExpectedToFail` test of `SpilledProducerTest` shows.
Refusing unknown producers was not built: such a retry looks like an idle producer's next batch, which a partition without another replica would then refuse for ever.

**Test:** `SpilledProducerTest.leaderAloneInItsIsrRebuildsLostProducers`; in `ProducerSpillTest`,
`rebuildsProducersAroundUnreadableBatchesOnlyOnRequest`, `compactionThatFindsLostProducersSucceedsAfterTheirRebuild` and
`scrubReplacesDamagedCopyBeforeTheOtherFails`.
