# Running consumers skipped a recreated topic's first records, or stopped reading it

**Found by** [model-run tests of groups](../unread-partitions.md). Kafka has both defects.

**Symptom.** librdkafka 2.14 consumers that had read 10 records, with `assign()` and in both kinds of group, read a new topic of that name from offset 10. Others ignored the new topic's metadata, and stalled.

**Cause.** Clients keep positions and leader epochs by name. The new topic started at epoch 0 again, so it looked unchanged or outdated.

**Fix.** From level 9, a deletion records the topic's last leader epoch, and a topic of that name starts above it. The client then validates its position (KIP-320), finds that its epoch ends at the log's start, and continues there.
All three consumers now read all 30 new records. A committed offset with an old epoch is corrected in the same way by its next reader.
The first version left out partitions that are added later. A model-run test recreated a topic with one partition and grew it to two, and 5 of 9 running consumers read nothing of the second. These now start above the deletion's epochs too.

| Rejected | Why |
|---|---|
| Raise the cluster's minimum leader epoch at each deletion | A loop of recreations would put it ahead of the clock, on which a restore relies |
| Refuse a commit with an old epoch | Java repeats a retriable error with the same offset, and any other ends `commitSync` with an exception |

**Cost.** Four bytes for each listed deletion. With `auto.offset.reset=none`, a running consumer now gets a truncation error.

**Still open** for clients without leader epochs, such as KafkaJS, whose commit equals an administrator's (`RecreatedTopicCommitTest`). The image lists only the last 1,000 deletions.

**Test.** `RecreatedTopicTest`, `TopicDeletionsTest`.
