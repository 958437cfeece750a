# The loss of a rack halted all controllers

**Found by** a model-run test with 402 simulated brokers in three racks, 600,000 partitions and 1 GiB per controller.

**Symptom.** All five controllers exited with an OutOfMemoryError, and again after a restart.

**Cause.** A fencing batch was bounded by 200 brokers, so it became one entry of several megabytes. `FetchServer` copied it into a direct buffer for each broker.

**Fix.** A batch ends at 100,000 replicas. An entry that is too large for a copy each is encoded once, and written from that array as each broker reads.
Other responses shrink with the number of brokers, so that all copies stay below 32 MiB, and none is sent to a connection that is not writable.

**Test.** `ReplicationTest.sendsLargeEntriesToObserversWithoutCopies` (36 MB of copies before) and `FencingTest.boundsFencingBatchByReplicas`.
