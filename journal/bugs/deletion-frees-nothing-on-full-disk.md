# With under 64 MiB free, a deletion freed nothing

**Found by:** a model-run test of deletion.

**Symptom:** 700 MB of a deleted topic stayed on disk, although the rewrite had to copy only 50 KB.

**Cause:** No cleaner job started below an eighth of the reserve, whatever its size.

**Fix:** A job may always use half of the free space. The segment writer, not the scheduler, stops a job that would fill the disk.

**Cost:** None.

**Test:** `FullDiskTest.deletionFreesSpaceFarBelowTheReserve`.
