# An idle broker whose disk hung stayed a witness

**Found by** a model's review of the code.

**Symptom.** In the simulator, the disks of three of six witnesses hung for 15 s. Two of three controllers then elected nobody within a second.

**Cause.** A broker reports the stall of a WAL sync, and is then fenced and replaced. One without writes syncs no WAL.

**Fix.** Heartbeats report a write of the metadata log that has exceeded `broker.stall.timeout.ms`. `WitnessMaintenance` treats such a broker as stopped until the write ends. It is not fenced.

**Cost.** One metadata entry at the start and at the end of such a stall. The hang shows only once there is a metadata entry to write, so it stays unnoticed in a cluster without any writes or changes.

**Open.** The broker stays in its ISRs, although `safe-to-stop` [does not count it](../stop-check.md). Fencing it was not attempted, because slow metadata writes on shared disks could then fence many brokers.
`BareMajorityTest.fencesIdleBrokerWhoseDiskHangs` is expected to fail.

**Test.** `BareMajorityTest.replacesIdleWitnessesWhoseDisksHang` and `restoresWitnessesWhoseDisksRecover`.
