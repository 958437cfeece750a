# The retention time of OffsetCommit 2 to 4 was ignored

**Found by** model-run tests of deletion and of producers.

**Symptom.** Sarama's offsets expired after `offsets.retention.minutes`, although `Consumer.Offsets.Retention` asked for longer.

**Cause.** The field was never read.

**Fix.** Such a commit is stored as `CommitOffsetsWithRetention`. A topic expires as a whole, so it keeps the longest request until one commit covers all its offsets.
A request below the broker's setting has no effect, unlike in Kafka: Sarama users set an arbitrary value only to get version 2, and would have lost offsets by upgrading.

**Cost.** A new record tag, and version 3 of the checkpoint.

**Test.** `OffsetRetentionTest.keepsOffsetsForTheLongestRequestedRetention`.
