# A full disk halted brokers

**Found by:** a run of seven brokers on one file system.

**Symptom:** Six of seven brokers exited with "No space left on device".

**Cause:** Every I/O error of the WAL, a checkpoint, the cleaner or the metadata log halted the node. Each broker counted the free space as its own,
and kept the WAL files that a checkpoint had passed, so all checkpoints together could need more than was left.

**Fix:** A write without space throws `DiskFullException`. The WAL and a broker's metadata log repeat the write. A checkpoint or a cleaner job deletes
its output, and starts again after a random delay. Segments stop 16 MiB before the file system is full. A nearly full broker deletes its spare WAL
files, so a checkpoint frees what it copies. It keeps one until a write fails, so that a deletion
works after another writer has taken all free space. A failed sync of the WAL still halts the node, and so does a full disk of a voter, which another one then
replaces.

**Cost:** A broker on a completely full disk looks stalled instead of dead. It can free space only if the records since its last checkpoint fit.

**Test:** `FullDiskTest`, `DiskFailureTest.brokersOutlastFullDisksAndResume` and `WalLogStoreModelTest.keepsEveryMutationWhileTheDiskFillsAndEmpties`.
