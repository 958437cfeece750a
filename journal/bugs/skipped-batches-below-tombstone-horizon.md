# Skipped batches of a copied compacted log were never restored

**Found by** a model-run test of [the restore of skipped WAL data](retained-wal-never-read-back.md).

**Symptom.** A compacted partition moved to a broker, on which one WAL page failed during the next checkpoint. After it had recovered and the broker had restarted, 28 of 200 records stayed unreadable.

**Cause.** The patch claimed a tombstone horizon of 0, so a log with an inherited horizon refused it, without a message.

**Fix.** Each skipped batch records the horizon of its log. A log that has removed further tombstones still refuses the patch, now with a warning.

**Cost.** One more field for each batch in `skipped-NUMBER`.

**Test.** `ReadOutageTest`: `restoresCopiedBatchesBelowInheritedTombstoneHorizon` and `doesNotRestoreBatchesWhoseTombstonesMayHaveBeenRemoved`.
