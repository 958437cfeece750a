# The active controller resigned to a standby whose witnesses were dead too

**Found by** a model's review of an [earlier fix](leader-with-stalled-disk-never-resigns.md).

**Symptom.** In the simulator, the witnesses lost power while a commit waited for a slow disk. A needless election then waited for the same disk.

**Cause.** The leader gives up on a witness after 600 ms, but a standby reported it as reachable for 1.5 s after its last frame, and also if it had lost its data.

**Fix.** While an entry waits for its commit, each standby asks the witnesses itself, and reports the intact ones that have answered within 150 ms.

**Cost.** 20 small requests per second from each standby to each witness, once nothing has committed for 90 ms.

**Test.** `WitnessTest.keepsLeaderThatWaitsForSlowFollowerIfWitnessesHaveJustLostPower`.
