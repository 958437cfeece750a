# A read error in a checkpoint copy or a metadata file prevented every start

**Found by:** a model-run test of storage.

**Symptom:** A bad sector in `checkpoint-a`, `checkpoint-b`, `cluster-id`, `quorum-state`, `entries.log` or `entries.synced` stopped the broker,
although wrong bytes there were repaired.

**Cause:** Only checksum mismatches counted as damage.

**Fix:** A versioned file whose read fails four times is damaged, and the metadata log and its marker end before a bad sector. If no checkpoint copy
is intact and a read has failed, the broker still refuses to start, and names the file: the device may recover, whereas a start without a checkpoint
deletes every log.

**Cost:** None.

**Test:** `DamageIsolationTest.repairsCheckpointCopyWithBadSector`, `refusesToStartWhileNoCheckpointCopyCanBeRead` and `UnreadableMetadataTest`.
