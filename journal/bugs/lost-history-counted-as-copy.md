# An intact disk counted as rolled back after it had lost `incarnations`

**Found by** `bin/simulate --seed 19` and `--seed 139` at 36995dd06, before the release.

**Symptom.** After disk faults and power losses, partitions with intact replicas stayed leaderless until an operator ran `confirm-stopped` and `recover`.

**Cause.** [A history without the last registered process](original-disk-led-after-its-copy.md) means another copy of the directory, and an empty one means nothing. A damaged file, or one that a start on a full disk has deleted, gives an empty history.
But the next process wrote a new file at once. If it ended before its registration, its successor had a history of only that process.

**Fix.** A process that finds a WAL and no history writes the file only once it has registered.

**Not chosen.** An entry that marks the loss would stay for 256 starts, and so disable the rule for that long.

**Cost.** If that process crashes between its registration and the write, it counts as having lost power.

**Test.** `RecoveryProgressTest.electsIntactDisksThatLostTheirHistoriesBeforeUnregisteredProcesses`, with a full disk and with a flipped bit.

**The opposite case.** A lost history also hides a real rollback. An original that returned after its confirmed copy, started on a full disk and crashed before its registration, led without the copy's acknowledged records.
A process on a full disk therefore deletes the file only once it has registered, when the controller has seen the history (`CopiedDiskTest.electsNoOriginalAfterItsConfirmedCopyIfItFirstStartsOnAFullDisk`). If it crashes in between, it counts as rolled back, which keeps the data.
A damaged file [hid such a return too](returned-disk-without-history.md).
