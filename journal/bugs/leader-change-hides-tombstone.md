# A short read across a leader change kept a deleted key

**Found by** a model-run test of storage.

**Symptom.** With `delete.retention.ms=30000`, a read of one second got a value from one leader and no tombstone from the next.

**Cause.** Each replica dated its tombstones after its own compaction. A new follower compacted its whole copy, while the leader stayed below the dirty ratio.

**Fix.** `CompactionAgreement` asks all other replicas to compact as far, and the tombstones are dated once each has confirmed that its readers see the result.

**Cost.** Two new messages between brokers, and a sweep each second while a replica waits. A replica may compact below its dirty ratio. Tombstones start to age only while all replicas are in sync.

**Test.** `CompactionScenarioTest.agesTombstoneOnlyOnceNoReplicaServesItsValue`.
