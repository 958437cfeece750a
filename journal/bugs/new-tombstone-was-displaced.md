# The tombstone of an expired id was displaced at once

**Found by** a model-run test of [the order of displacement](idle-producer-was-fenced.md), before its release.

**Symptom.** Once 512 ids with several transactions had expired in an offsets partition, the only instance of any expired id with at most one transaction was fenced.

**Cause.** Ids of single transactions were always displaced first, even if the new tombstone was the only one.

**Fix.** The oldest tombstone of the more numerous kind is displaced, so each kind keeps at least 256. A limit of 512 for each would have doubled the heap.

**Cost.** An id with several transactions can be displaced after 256 more of its kind, instead of 512.

**Test.** `TransactionTest.instanceOfSingleTransactionResumesAfterManyReusedIdsHaveExpired`.
