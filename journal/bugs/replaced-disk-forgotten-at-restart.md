# A disk that was put back truncated records unsaved after another restart

**Found by** a model's review of the code.

**Symptom.** In the simulator, an election ran while the only intact disk was replaced by an empty one. That disk was put back, and its broker restarted before it had reached the leader.
It then truncated an acknowledged record without saving it in `diverged/`.

**Cause.** Only the first registration with another disk had `rolledBack` set.

**Fix.** Later registrations inherit the flag. A registration or a change of the broker's state clears it once all its replicas are candidates again.

**Cost.** If a broker fails before all its replicas have caught up on a new disk, it may save uncommitted records that nobody needs.

**Test.** `BrokerDiskFaultTest.savesRecordsOfDiskThatIsPutBackIfItsBrokerRestartsBeforeFollowing`.
