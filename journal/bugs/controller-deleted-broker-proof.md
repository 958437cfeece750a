# A controller's start deleted a broker's proof from shared memory

**Found by** a model-run test of the controllers' restart proofs, before the release.

**Symptom.** A broker and a controller ran in containers with the host's `/dev/shm`. After all replicas were killed, a partition waited for all of them, as after a power loss.

**Cause.** Creating an entry also deleted the files whose data paths did not exist in the creator's mount namespace, or were its own. Controllers had never created one before.

**Fix.** That deletion is a call of its own, which only brokers make. Two brokers in such containers still delete each other's proofs, which costs only that wait.

**Test.** `SystemSharedMemoryTest.deletesFilesOfDeletedAndEmptiedDirectories`.
