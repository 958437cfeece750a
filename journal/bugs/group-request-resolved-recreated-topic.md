# A group request resolved a recreated topic against stale metadata

**Found by** a review of the documented limits.

**Symptom.** OffsetFetch could return the old topic's offset for the new one, and a commit for the new topic could be stored under the old id and removed with it.

**Cause.** Requests before version 10 name their topics, and the coordinator's image can lag behind the client's.

**First fix.** OffsetFetch, and a commit that creates or lowers an offset, wait for current metadata. That left out commits that raise an offset. It also failed for all three whenever
the lag exceeded `metadata.response.max.wait.ms`, because groups must work without controllers. It remains for an active controller of an earlier release.

**Fix.** The controllers reserve a deleted name until every unfenced broker has reported that it has applied the deletion and all fencings (`DeletedTopicNames`). Making every commit wait
for the controllers was rejected: it would stop all groups during a controller failover, to protect a rare operation.

A fenced coordinator that is cut off with its whole ISR [keeps the name reserved](../handover.md).
A controller that starts from a snapshot needed [a further fix](snapshot-omitted-deleted-names.md). A full broker is awaited only while it coordinates groups, since it refuses producers.

**Cost.** A creation just after the deletion of its name waits for a heartbeat and a check, 100 ms each, or until a silent broker is fenced. While most brokers are unreachable, it times out.

**Test.** `TopicRecreationTest` and `OffsetLifecycleTest`.
