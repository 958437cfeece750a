# A partition that was added again met the logs of a lost one

**Found by** a model-run test of the core.

**Symptom.** The controllers had lost a CreatePartitions. After the procedure for lost metadata and a second CreatePartitions, the followers logged "stops following", and no write succeeded.

**Cause.** At its registration, a broker deleted the logs of unknown topics, but kept those of unknown partitions. A partition has no id of its own.

**Fix.** It deletes both. The procedure already begins with a copy of the data directory.

**Still open.** A broker that is down until the partition has been added again on it keeps the old log, and stays out of the ISR. To recognize that log, the metadata would have to record the first leader epoch of each partition.

**Cost.** The records of the lost partition remain only in that copy.

**Test.** `LostMetadataTest.startsPartitionThatIsAddedAgainWithEmptyLogs`. The open case is expected to fail in the same class.
