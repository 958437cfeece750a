# A rename on a full disk halted the broker

**Found by** a model's review of an [earlier fix](full-disk-halts-broker.md).

**Symptom.** The WAL reuses a spare file under a new name, which can need another block of the directory. Without one, the broker halted.

**Cause.** Only writes and the creation of files reported `DiskFullException`.

**Fix.** A rename does too, and is repeated. Its file stays a spare one, so that the full disk deletes it. The simulated disk now refuses a new name while it is full.

**Not changed.** A failed sync of the WAL or the metadata log halts the node whatever its cause, because Linux may have dropped the written pages and would report the next sync as a success.
So does a failure while the two checkpoint copies are replaced, which adds no name.

**Cost.** None.

**Test.** `FullDiskTest.renameOfSpareWalFileWaitsForSpaceAndFreesThatFile`. No test covers the error of the real file system, which takes a mount.
