# Valid large requests cost their connection

**Found by** a lead of a model-run test of clients.

**Symptom.** Requests for 700 to 1,000 topics numbered in base 36 were refused. At 512 MiB, IncrementalAlterConfigs, ListOffsets and OffsetCommit for 12,000 topics timed out.

**Cause.** `KeyCollisionGuard` allowed too few probes for adjacent hash codes. Each field was charged as if it had a result of its own.

**Fix.** The guard admits 300,000 probes per distinct hash code, within the same total. Those three requests are charged half as much per field.
Growing a table of 5,000 such names exceeded that total, so the worker decodes a request's top-level table at its final size (`PresizedTable`).

A request above the field limit gets no error code, and that stays. Most responses have an error only for each topic or partition, so the answer needs the decoded request that the limit forbids.
Kafka also closes the connection of a request above its size limit, and the broker's log names the setting.
A commit that exceeds the group memory gets a retriable error.

**Cost.** A request with few colliding names can occupy the decoding worker for longer.

**Test.** `KeyCollisionGuardTest.admitsTopicsNumberedInBase36` and `decodesThousandsOfTopicsNumberedInBase36`. The lower charge has no test in the suite.
