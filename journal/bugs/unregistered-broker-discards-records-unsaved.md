# A broker that was unregistered beside a dead leader discarded records unsaved

**Found by** `bin/simulate --seed 421997 --profile recovery` at ed3df85e, the only failure among 17,000 such seeds and 3,000 of the default profile.

**Symptom.** An operator unregisters the only intact replica, just after the leader has lost power. The leader returns with a recent image of its disk, and is elected.
The unregistered broker returns after all, and truncates an acknowledged record without saving it in `diverged/`.

**Cause.** `OperatorElections.planUnregistration` marked the next election as unclean only in partitions that had no leader. The dead leader was not fenced yet.

**Fix.** An unregistered candidate stays a former member until a leader has recorded the WAL positions of its ISR. `RecoveryRule` does not wait for it, and marks an election
that has neither its answer nor a proof as unclean.

The same loss hit a disk that was put back after its broker had answered the election from an empty one. A broker that registers with another disk or a detected rollback
now saves what its first leader makes it truncate.

A replica cannot tell whether its records above the high watermark were acknowledged, and saving them always would leave files after ordinary failovers. So by reading, a disk that is put back is not covered
if it replaces an older copy of itself whose WAL is still shorter. That needs an undetected rollback of all other candidates. [Another restart](replaced-disk-forgotten-at-restart.md) is covered.
That case was later reproduced (`savesRecordsOfDiskThatReplacesOlderCopyOfItself`) and fixed: a disk whose history lacks the last registered process also counts as replaced.
Saving after every unverified start was not built, because it would leave files after each power loss.

**Cost.** An unregistration no longer drops the commit bound, so a log that ends below it needs `recover`. A move onto an unregistered candidate cannot be cancelled below the min ISR, only redirected.

**Test.** `BrokerDiskFaultTest.savesRecordsOfBrokerThatWasUnregisteredWhileLeaderWasUnfenced` and `savesRecordsOfDiskThatIsPutBackAfterElection`; `partition.pml` with `UNREGISTRATION`.
