# Without a controller majority, one failed follower stopped all remote reads

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** The leader served its local records, and answered `NOT_LEADER_OR_FOLLOWER` for the remote ones.

**Cause:** An unconfirmed leader served only offsets from its local start on, and discarded its listings.

**Fix:** It serves from the earliest offset, and keeps its catalog. While a block loads, it still answers with that error, because an empty response would keep the client from a successor.

**Cost:** Meanwhile a consumer backs off once for each block that is not read ahead.

**Test:** `TierFaultTest.servesRemoteRecordsWithoutControllersAndOneFollower`
