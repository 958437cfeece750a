# Compaction took the space that a deletion needed

**Found by** a model-run test of deletion.

**Symptom.** Another writer left 200 MiB. The compaction of a topic with distinct keys took all but 26 MiB, and deleting a topic in the same segments then freed nothing.

**Cause.** When no rewrite fitted, the cleaner forgot what compaction had taken, and let it continue in parts of 64 MiB.

**Fix.** Below the reserve it does not forget, and compaction pauses once it has taken an eighth of what is still free. A part ends after a sixteenth of the free space.

**Cost.** On such a disk, a compaction that frees nothing holds up the others until an operator frees space.

**Test.** `CompactionScaleTest.leavesSpaceForRewriteAfterDeletionOnFullDisk`.
