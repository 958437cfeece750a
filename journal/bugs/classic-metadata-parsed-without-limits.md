# The subscription inside a JoinGroup was parsed without limits

**Found by** a model-run stress test and a code review.

**Symptom.** In a group with a `consumer` member, 160 KB of metadata hung the event loop for minutes, and 100 MB exhausted the heap.

**Cause.** Kafka's decoder takes cubic time for repeated topics, and it ran before the size check.

**Fix.** `ConsumerSubscriptions` reads subscriptions and assignments in linear time, and checks each count against the remaining bytes. The size check comes first.

**Cost.** None.

**Test.** `ClassicMetadataTest`.
