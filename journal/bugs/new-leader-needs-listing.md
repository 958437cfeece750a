# A leader that is elected during a store outage stops retention and lookups by time

**Found by:** a test of real nodes with an object store.

**Symptom:** The store hung, and then the leader stopped. Until the store returned, a lookup of a recent time failed with a retriable error, and `retention.ms` freed no record.

**Cause:** Only the names of the objects state their timestamps and sizes, and only the leader lists them.

**Fix:** Open. Timestamps need not ascend, so a search of the local records alone could return a wrong offset, and retention could delete remote records that have not expired.
Replicas would have to store and replicate the maximum timestamp of their remote records, which changes the log state and the replication messages.

**Test:** `TierOutageTest`, of which two cases are expected to fail
