# A bad sector in unused WAL space discarded the frames before it

**Found by:** a model-run test of storage.

**Symptom:** After a clean stop, one unreadable block behind the last frame cost all 40 records of a sole replica.

**Cause:** `WalScanner` read 256 KiB at once, and attributed a failure to the first sector. `FrameReader` had the same mistake, so a checkpoint lost
the batches that shared a read with a bad sector.

**Fix:** `OpenFiles.readAhead` halves a failed read until it succeeds or is one sector. The search for a write after the end of the WAL skips a bad
sector, as it skips wrong bytes.

**Cost:** None.

**Test:** `DamageIsolationTest.badSectorInUnusedWalSpaceLosesNothing`, `badSectorInWalFrameKeepsEarlierFrames` and
`checkpointKeepsBatchesThatShareAReadWithABadSector`, on the new `SimulatedDisk.markBadSector`.
