# Open: a broker that was unregistered beside a dead leader discards records unsaved

**Found by** `bin/simulate --seed 421997 --profile recovery` at ed3df85e, the only failure among 17,000 such seeds and 3,000 of the default profile.

**Symptom.** An operator unregisters the only intact replica, just after the leader has lost power. The leader returns with a recent image of its disk, and is elected.
The unregistered broker returns after all, and truncates an acknowledged record without saving it in `diverged/`.

**Cause.** `OperatorElections.planUnregistration` marks the next election as unclean only in partitions that have no leader. The dead leader was not fenced yet.

**Fix.** None was attempted. The mark must also cover a partition whose leader has not confirmed its ISR since that broker left it.

**Test.** `BrokerDiskFaultTest.savesRecordsOfBrokerThatWasUnregisteredWhileLeaderWasUnfenced`, which is expected to fail.
