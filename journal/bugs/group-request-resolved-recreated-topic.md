# A group request resolved a recreated topic against stale metadata

**Found by** a review of the documented limits.

**Symptom.** OffsetFetch could return the old topic's offset for the new one, and a commit for the new topic could be stored under the old id and removed with it.

**Cause.** Requests before version 10 name their topics, and the coordinator's image can lag behind the client's.

**Fix.** OffsetFetch first waits for current metadata. A consumer fetches before it commits, and a later coordinator has applied at least as much metadata, so that covers its commits.
A commit that creates or lowers an offset also waits before its response, and gets a retriable error if its topic is gone.

Still open: a commit by name that exceeds the old topic's offset, with no OffsetFetch since the recreation. Checking every commit would double the active controller's load at 8,000 groups,
and delay all commits during a controller failover.

**Cost.** One shared request to the controller for these requests, and up to `metadata.response.max.wait.ms` during a failover.

**Test.** `OffsetLifecycleTest`, the three cases on a recreation that has not arrived.
