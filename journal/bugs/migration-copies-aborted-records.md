# The migration procedure copied aborted records

**Found by** a model that followed the page as a new user.

**Symptom.** Quorumlog had 2,000 records where Kafka showed 1,000. One record of 2 MB ended the mirror task.

**Cause.** MirrorMaker's consumer defaults to `read_uncommitted`, and its producer to 1 MB. A broker-wide size limit is not copied with a topic. No test ran the page.

**Fix.** The page sets the isolation level and both limits.

**Test.** `MigrationTest` runs the page's own commands against Apache Kafka.
