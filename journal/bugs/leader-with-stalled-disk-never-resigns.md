# An active controller that could not commit because of one stalled disk never resigned

**Found by** a model-run test of controller faults.

**Symptom.** A standby's disk was frozen and the active controller was cut off from the brokers, or its own disk was frozen and it missed one standby.
No change was acknowledged, although two controllers with healthy disks reached each other and the witnesses. A controller with a frozen disk also
reported ready.

**Cause.** `LeaderHealth` counted every voter that responded, whether or not it synced.

**Fix.** Each pong lists the voters and witnesses that its sender reaches. If an entry has waited for 300 ms, and five times as long as the first
follower took to sync it, the leader counts only voters that have synced it. Without a quorum of those, it resigns to a follower that reaches one.
Resigning without that evidence was rejected: a quorum that depends on one slow disk would lose its leader for nothing. Readiness requires that no
write is stalled.

**Cost.** A few ids per pong.

**Test.** `WitnessTest.replacesLeaderWithoutWitnessesWhileFollowerDiskIsStalled`, `replacesLeaderWithStalledDiskThatReachesOneFollower` and
`reportsVoterWithStalledDiskAsNotReady`.
