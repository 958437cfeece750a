# The election of confirmed copies counted as clean

**Found by** a model-run test of real processes.

**Symptom.** All brokers lost power, and returned on copies that had an open transaction. Its librdkafka producer had since aborted it, and begun another. After `confirm-stopped`, that one's commit succeeded, and `read_committed` returned only the aborted record.

**Cause.** Once confirmed, the copies were ordinary unverified ELR members, so no unclean election was recorded, and nothing fenced the producer. A returning original also stopped following instead of saving its records.

**Fix.** An election without a proof is unclean if every intact ELR member is a known copy. A confirmation moves that fact from the broker into the histories of its leaderless partitions. So that a returned original does not count, its return also drops the entries of its copies.

**Cost.** The running transactional producers are fenced, even if the copies were complete.

**Test.** `CopiedDiskTest.electsRecentImagesOfAllReplicasOnlyAfterConfirmation`.
