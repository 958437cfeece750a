# An idle broker reported stale free space

**Found by** a model's review of the code.

**Symptom.** After another writer had filled an idle broker's disk, the broker kept its leaderships and reported space for copies.

**Cause.** It measured the disk only after a sync, or while space was already short.

**Fix.** It measures every second.

**Cost.** One `statvfs` call per second on each broker.

**Test.** `SharedDiskTest.movesLeadershipOffIdleBrokerWhoseDiskAnotherWriterFills`.
