# Two topics with equal name hashes shared their final refusals

**Found by** a model's review of the code.

**Symptom.** After a Java producer's invalid batch for `orders-an`, one with the same sequence for `orders-c0` got its final error at once. The producer could then renumber a stored batch.

**Cause.** `FinalRefusals` identified a topic by `String.hashCode`, to bound the size of its keys.

**Fix.** The key has the name, truncated above the longest valid one.

**Other hashes.** A collision in `ServedPartitions` changes only the order of partitions, and one in `CommitOrder` can only add a conflict. `PlacementLoad` and `SubscribedTopics` use 64 bits, and compaction uses SHA-256.

**Test.** `FinalRefusalTest`
