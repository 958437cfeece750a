# `recover` gave up records that a restart would have restored

**Found by** a model's review of [the restore of skipped WAL entries](retained-wal-never-read-back.md). The manual had only warned of it.

**Cause.** A start-up that cannot read a WAL sector keeps the file, and a later one applies its entries to the logs that have not changed. The controller saw only a damaged log,
so `recover` elected it, and its offsets were used again.

**Fix.** A replica reports `hasSkippedRecords`, and the operator's election of an incomplete log is refused while any replica does. Deleting `records/skipped-*` gives the records up.

**Cost.** One byte in each position, from level 9. If the sector never recovers, the election needs that deletion and a restart.

**Test.** `SkippedRecordsTest`.
