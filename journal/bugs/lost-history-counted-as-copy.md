# An intact disk counted as rolled back after it had lost `incarnations`

**Found by** `bin/simulate --seed 19` and `--seed 139` at 36995dd06, before the release.

**Symptom.** After disk faults and power losses, partitions with intact replicas stayed leaderless until an operator ran `confirm-stopped` and `recover`.

**Cause.** [A history without the last registered process](original-disk-led-after-its-copy.md) means another copy of the directory, and an empty one means nothing. A damaged file, or one that a start on a full disk has deleted, gives an empty history.
But the next process wrote a new file at once. If it ended before its registration, its successor had a history of only that process.

**Fix.** A process that finds a WAL and no history writes the file only once it has registered.

**Not chosen.** An entry that marks the loss would stay for 256 starts, and so disable the rule for that long.

**Cost.** If that process crashes between its registration and the write, it counts as having lost power.

**Test.** `RecoveryProgressTest.electsIntactDisksThatLostTheirHistoriesBeforeUnregisteredProcesses`, with a full disk and with a flipped bit.

**Still open.** A lost history also hides a real rollback. An original that returns after its confirmed copy, starts on a full disk and crashes before its registration, leads without the copy's acknowledged records
(`CopiedDiskTest.electsNoOriginalAfterItsConfirmedCopyIfItFirstStartsOnAFullDisk`, expected to fail). By reading, so does one with a damaged file, and a copy goes unrecognized in the same way.
No fix was tried. Space that is reserved for the file would end the case of the full disk, and make the deletion unnecessary.
