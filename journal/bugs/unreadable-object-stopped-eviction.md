# An object that failed every read stopped a partition's eviction

**Found by** a model-run test with a mock store, before the storage tier was released.

**Symptom.** The store listed an object but answered each GET with status 500. The local records stayed for ever, and neither recommended alert fired.

**Cause.** Only an absent object or a wrong checksum counted as damage. Every other failure was taken for an outage and retried.

**Fix.** After four failed verifications in a row, the object counts as damaged and its records are uploaded again. An object that starts below the local
start offset is exempt, because an outage would then report its remote offsets as missing.

**Cost.** One more upload for each partition that was verifying during an outage.

**Test.** `TierFaultTest.uploadsRecordsAgainWhoseObjectFailsEveryRead`.
