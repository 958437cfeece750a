# Brokers in containers with one `/dev/shm` deleted each other's proofs

**Found by** a model's review of the code.

**Symptom.** After a crash of all replicas, a partition waited for all of them, as after a power loss.

**Cause.** A starting broker deleted each file whose data path was its own or did not exist. Another container has another volume at the same path, or at a path that this one does not see.

**Fix.** A broker deletes only its own file. `TemporaryCluster` deletes those below its directory.

**Rejected.** The id of the mount namespace is reused once a container has ended, which is when the proof matters. A lock or a pid cannot tell a crashed broker from a deleted one. Device and inode numbers need another layout, which 0.8.0 could not read after a rollback.

**Cost.** A data directory that is deleted or emptied after a crash leaves a file of 4 KiB until the reboot. A broker of 0.8.0 still deletes the others' files.

**Test.** `SystemSharedMemoryTest.keepsEntryOfAnotherVolumeAtTheSamePath` and `keepsEntryOfInvisibleDirectory`.
