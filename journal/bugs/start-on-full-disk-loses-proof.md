# A broker that had started on a full disk lost its proof at its next crash

**Found by** a model's lead, and reproduced in the simulator only.

**Symptom.** Long after space was freed, all replicas crashed. That broker returned without a reboot, but did not lead until the others were back.

**Cause.** `IncarnationHistory` tried once to write `incarnations`. The next process found no such predecessor there, and ignored its WAL position in shared memory.

**Fix.** A worker repeats the write every 100 ms until it succeeds.

**Cost.** None. A broker that crashes before then still counts as having lost power.

**Test.** `RecoveryProgressTest.electsCrashedBrokerThatHadStartedOnFullDisk`.
