# Identical subscriptions counted once per member

**Found by** a model-run test that followed operators' public reports.

**Symptom.** Member 103 of a `group.protocol=consumer` group with 600 topic names of 48 characters got `GROUP_MAX_SIZE_REACHED`.

**Cause.** Every member had its own copy of the names, on the heap, in records and in checkpoints. One record can hold all members, so `group.max.metadata.bytes` counted each copy.

**Fix.** `TopicLists` interns a group's lists, and the heap is charged once for each. From feature level 6 on, `PackedSubscriptions` stores each list once per record or
checkpoint, and the limit counts it once. A reference never leaves its record, so records stay independent of each other and of log trimming.

Descriptions and the hashing of lists still visit every member's names, so their total is limited to 2 million per group. A classic member's metadata is opaque, and still counts in full.

**Cost.** A byte per stored member, and a hash of the list at each change of a member. Not measured. The record of a single member still repeats its list.

**Test.** `SharedSubscriptionTest`.
