# Clients could store more metadata than a node can load

**Found by** a model-run test of requests.

**Symptom.** 58,000 to 156,000 ACLs exhausted a node with 512 MiB, also after each restart. Topics, partitions, their settings, quotas and users had the same gap.

**Cause.** The limits counted entries, whatever the heap. Writing a snapshot made several copies of it, and each ACL had its own copy of the principal.

**Fix.** Brokers and standbys report their heap limits. `HeapAdmission` refuses growth that would raise a node's `MetadataFootprint` and replicas above five eighths of its heap.
Brokers charge the footprint to their budget. A snapshot is encoded into one array, and written in chunks.

Still open: a node that this controller process has never heard from is not checked.

**Cost.** At 512 MiB, about 38,500 ACLs with names of 440 characters fit. A slice of a request is refused as a whole. Each snapshot is encoded twice, on a worker.

**Test.** `MetadataHeapLimitTest`, `MemoryBudgetTest.chargesLargeMetadata`.
