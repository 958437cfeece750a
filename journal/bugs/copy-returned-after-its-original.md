# An unconfirmed copy was elected when it returned after its original

**Found by** a model-run test on real processes, in 4 of 5 runs. 1126c1ea has it too.

**Symptom.** All brokers started on copies after a power loss, so their partitions had no leader. The broker that had registered first restarted on its original, and then on its copy again. The copies were elected without `confirm-stopped`, and three of four acknowledged records were gone.

**Cause.** That copy had registered while its partitions still had leaders, so they did not remember the original. The original's return ended the mark of a known copy, got no membership, and stored the copy as a replaced disk. The copy then got its membership back, without the mark.

**Fix.** When an original's return ends that mark, the partitions in which the copy is an unverified ELR member do not remember it. Its return counts as a rollback.

**Rejected, by reading.** Remembering the original while the partition has a leader would also elect it at its return, but changes when the image drops replaced disks. Keeping the mark would make the partitions wait that do get their original back.

**Cost.** If the operator returns to that copy after all, a partition without another ELR member needs `recover`. No model covers the exchange of disks.

**Open, without a test.** A model-run test of the fix found that a forgotten copy can be the newest disk: it had caught up, and kept its mark because another partition waited. If its broker then runs on the original, on the copy again and stops,
`confirm-stopped` elects the other brokers' older copies without waiting for it, in 3 of 3 runs. It saves its records in `diverged/` when it returns. Storing the mark with the replaced disk would avoid that, and was not tried. The fix stays, because the old loss needed no confirmation.
Also before the fix, a partition with one replica stays leaderless on its original after starts on a copy and on an empty directory.

**Test.** `CopiedDiskTest.electsNoCopyThatReturnsAfterStartOnItsOriginal` fails without the fix.
