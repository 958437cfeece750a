# Removing `remote.log.delete.on.disable` cancelled the deletion of remote records

**Found by:** a test of real nodes with an object store.

**Symptom:** The tier was disabled, and the confirming key removed before the next sweep. The remote records stayed, and a topic that had become compacted was never compacted.
If the key was removed during an outage of the store, the objects stayed in the bucket.

**Cause:** The key confirms one change, but leaders read it as the state that orders the deletion.

**Fix:** The controller records the disabling in an override that clients cannot read or set, until the tier is enabled again. Leaders delete by that alone.
Deleting whenever the tier is off was rejected: metadata that is restored from before the enabling would delete the only copy of the records.
The cost is that leaders keep listing the partitions of such a topic, once per `remote.log.listing.interval.ms`.

**Test:** `TierSettingsTest.deletesRemoteRecordsIfConfirmationIsRemovedBeforeSweep` and `deletesObjectsIfConfirmationIsRemovedDuringStoreOutage`
