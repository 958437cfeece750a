# The newest records were compacted within a minute

**Found by** a model-run test of clients.

**Symptom.** MirrorMaker 2 translated no offset for a lagging group, and the tasks of a new Connect worker failed. Both read superseded records of their compacted topics.

**Cause.** Kafka never compacts the active segment. Here a compaction covered everything up to the last checkpoint.

**Fix.** The newest extents stay uncompacted while they are younger than `segment.ms` and together fit into `segment.bytes`. The tail slides, so no roll time is stored.
`max.compaction.lag.ms` overrides it. A log's tail is also limited to an equal share of the disk's headroom, so it shrinks as the disk fills.

**Cost.** With the defaults, a compacted partition keeps up to 1 GiB or 7 days of superseded records, and its tombstones start to age only after that. An extent
records only its largest timestamp, so with a finite `max.compaction.lag.ms` the first records of a log, and those after a pause of that length, are still compacted early.

**Test.** `CompactionScenarioTest`: `leavesNewestRecordsUncompactedWithDefaultSettings`, `compactsRecordsThatAreOlderThanSegmentMillis`,
`compactsRecordsBeforeTheLastSegmentBytes` and `compactsNewestRecordsWhenDiskSpaceIsShort`.
