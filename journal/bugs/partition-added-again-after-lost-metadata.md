# A partition that was added again met the logs of a lost one

**Found by** a model-run test of the core.

**Symptom.** The controllers had lost a CreatePartitions. After the procedure for lost metadata and a second CreatePartitions, the followers logged "stops following", and no write succeeded.

**Cause.** At its registration, a broker deleted the logs of unknown topics, but kept those of unknown partitions. A partition has no id of its own.

**Fix.** It deleted both. It now [keeps both](forgotten-topic-deleted.md), and `recover-metadata` restores them.

A broker that is down until the partition has been added again still has the old log. So the first leader epoch of an added partition is recorded like that of an unclean
election. A log from an earlier epoch is then saved to `diverged/` and replaced. Doing that only while a broker was fenced missed a dead broker before its fencing.

**Cost.** Each partition that is added to an existing topic keeps one more entry in the image.

**Test.** `LostMetadataTest.startsPartitionThatIsAddedAgainWithEmptyLogs`, `admitsBrokerThatWasDownWhilePartitionWasAddedAgain` and `admitsBrokerThatWasDownButUnfencedWhilePartitionWasAddedAgain`.
