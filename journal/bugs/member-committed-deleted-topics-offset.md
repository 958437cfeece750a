# A member committed a deleted topic's offset to its successor

**Found by** the client logs of [a stalled group](../unread-partitions.md), and confirmed by a test for both group protocols. Kafka accepts such a commit too.

**Symptom.** A member at offset 1,000 of a deleted topic committed 1,000 to a new topic of that name. The next owner skipped the new topic's first 1,000 records.

**Cause.** Consumers keep positions by topic name, and the coordinator resolved that name in its current metadata.

**Fix.** A classic member has the metadata offset at which it last read its positions. If it commits to an assigned topic whose name was deleted since, it is removed and gets
`UNKNOWN_MEMBER_ID`. An assignment renews the offset, unless the member has reported the deleted topic as owned. A member with `group.protocol=consumer` gets the same error
if it holds a deleted topic and commits to one that it does not hold.

Refusing only the partition was rejected: Java retries that error until its timeout, and a cooperative member keeps its position through a rebalance. Removing members at the deletion
was rejected too: it would disturb every pattern subscriber, although most names never return.

**Not covered.** A consumer that assigns its own partitions is no member, so the coordinator cannot know what it has read. That is listed as a client defect:
on Kafka 4.4.0, a Java 4.4 `assign()` consumer that had read 1,000 records committed 1,000 to the empty successor too. With `group.protocol=consumer` its commit timed out there.
The image lists only 1,000 deletions, and further ones hid the first. A member whose offset precedes an omitted deletion is now also removed if it commits a partition without a stored offset.
That can cost one needless rebalance. Removing every such member would disturb all groups at a large deletion. A coordinator change also hid the deletion at level 5, which [is no longer supported](../dropping-level-5.md).

**Test.** `RecreatedTopicCommitTest`.
