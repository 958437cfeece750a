# The heap limit refused the design size

**Found by** a model-run test of limits.

**Symptom.** With brokers of 512 MiB, 200,000 partitions in topics of 6 with three settings were refused at 171,600.

**Cause.** `MetadataFootprint` was not calibrated. It also charged every topic for a configuration object, which topics of one batch share.

**Fix.** `TopicTable` shares equal configurations across batches, and charges them once. The charges and the limit, now 80 MiB of a heap of 128, follow runs without
client load in which a broker with 1,500 replicas wrote snapshots, received one after a pause, listed all topics and restarted:

| Metadata | Result |
|---|---|
| 33,333 topics of 6 with three settings, no two alike | Admitted, works |
| 134,400 topics of 1 | At the limit, works |
| 189,000 ACLs with 60 characters, or 36,500 with 440 | Near the limit, works |
| 100,000 topics of 2 with three equal settings | Refused. Without the limit the broker ran, but could not list all topics |
| 200,000 topics of 1 | Refused. Without the limit, `OutOfMemoryError` after the pause |

The charge of a topic has [since been raised](heap-limit-omits-transient-copies.md).

**Cost.** Near the limit, the metadata's peak and all client pools do not fit the heap at the same time.

**Test.** `MetadataFootprintTest`.
