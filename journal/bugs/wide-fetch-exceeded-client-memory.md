# A consumer of all partitions was disconnected at every Fetch

**Found by** a model-run test with a default Java consumer.

**Symptom.** One consumer of 15,000 partitions on a broker of 512 MiB stopped after 9,203 records, without an error in the application.

**Cause.** A large Fetch was charged 160 bytes for each field, which is 1,155 for a partition whose session entry takes 200. So a full Fetch exceeded the whole client memory, and no client splits one.

**Fix.** Beyond half of the limit, a field of a Fetch counts as 40 bytes, so all partitions that such a broker admits fit. That rate for all sizes failed `ConcurrentFullFetchTest`: medium fetches then counted as small, and no longer waited for each other.

**Test.** `KeyCollisionGuardTest.fitsFetchOfAllPartitionsIntoSmallestClientMemory`.
