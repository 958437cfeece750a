# A fully evicted log was deleted when the controllers forgot its topic

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** The broker deleted the log at its start, and `recover-metadata` restored no topic, although the objects were in the bucket.

**Cause:** `UnassignedLogs.hasRecords` used the local start offset.

**Fix:** It uses the earliest offset. `DivergedRecords` keeps the start offset, because it only decides whether local records are saved to a file.

**Test:** `UnassignedLogTest.keepsLogOfForgottenTopicWhoseRecordsAreAllRemote`
