# Equally slow disks made the busiest brokers slow

**Found by** a benchmark that added 50 ms to every sync.

**Symptom.** Under sparse writes, three of twelve brokers lost their leaderships for some seconds.

**Cause.** A broker's latency is the third lowest of ten samples, and an interval without a sync counts as 0. Peers with few writes therefore seemed to have fast disks.

**Fix.** Heartbeats also carry the latency of the latest actual syncs. It counts only when the broker is compared as a peer, so one slow sync makes nobody slow.

**Cost.** One more field in each heartbeat.

**Test.** `SlowDiskTest.findsBusiestBrokerNotSlowUnderSparseWrites`. The benchmark was not repeated.
