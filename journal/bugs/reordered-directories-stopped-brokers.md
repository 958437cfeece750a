# Inserting an entry in log.dirs stopped a node's brokers

**Found by** a model-run test, before several directories were released.

**Symptom.** After `log.dirs=d0,d1` became `new,d0,d1` in the files of running nodes, no partition had a leader until the edit was reverted. No record was lost.

**Cause.** The index of an entry determines its broker id. The supervisor stopped every broker whose entry had changed, and none could start under another id.

**Fix.** The supervisor logs an error and keeps its list if the new one moves a directory to another index. It reads no data disk, so at a start only each broker's identity check refuses such a list.

**Cost.** None.

**Test.** `SeveralDisksTest.replacesFailedDiskWhileOtherDirectoriesServe`.
