# A damaged inode of an unlisted segment halted the broker after every start

**Found by** a model-run test of storage.

**Symptom.** A broker was killed during a checkpoint, and a bit of the ext4 inode of that checkpoint's segment was flipped. It halted at the first checkpoint after each start.

**Cause.** Start-up [leaves such a file](unopenable-segment-is-not-repaired.md), but numbering continued from the last checkpoint, so the next one opened the same name.

**Fix.** New files get numbers above those of all segments and producer files in the directory.

**Cost.** Start-up lists the directory twice more.

**Test.** `DamagedInodeTest.reusesNoNumberOfUndeletableFileThatNoCheckpointLists`.
