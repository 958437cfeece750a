# A broker above its heap limit blocked emergency settings

**Found by** a model-run test of limits.

**Symptom.** After a repair had raised brokers above their limit, a topic's `retention.ms` and `min.insync.replicas` got `POLICY_VIOLATION`.

**Cause.** `HeapAdmission` refused every growth of the metadata.

**Fix.** It admits a request that only removes topic settings, or sets short values of the four keys that free disk space or restore writes.

**Cost.** These settings can exceed the limit, by at most one unshared configuration per topic.

**Test.** `MetadataHeapLimitTest.admitsTopicSettingWhileReplicasExceedHeap`.
