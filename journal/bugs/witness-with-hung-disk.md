# An idle broker whose disk hangs stays a witness

**Found by** a model's review of the code.

**Symptom.** In the simulator, the disks of three of six witnesses hung for 15 s. Two of three controllers then elected nobody within a second.

**Cause.** A broker reports the stall of a WAL sync, and is then fenced and replaced. One without writes syncs no WAL.

**Fix.** None: it is still open. Heartbeats could report a stalled write of the metadata log, and `WitnessMaintenance` could treat such a broker as stopped.

**Test.** `BareMajorityTest.replacesIdleWitnessesWhoseDisksHang` is expected to fail.
