# An idle broker whose disk hung stayed a witness

**Found by** a model's review of the code.

**Symptom.** In the simulator, the disks of three of six witnesses hung for 15 s. Two of three controllers then elected nobody within a second.

**Cause.** A broker reports the stall of a WAL sync, and is then fenced and replaced. One without writes syncs no WAL.

**Fix.** Heartbeats report a write of the metadata log that has exceeded `broker.stall.timeout.ms`. `WitnessMaintenance` treats such a broker as stopped until the write ends.

That left the broker in its ISRs, and noticed nothing in a cluster without changes. So a broker without WAL syncs now overwrites and syncs its `entries.synced` every 5 s, and reports a stall once a metadata write has taken 8 s without any WAL sync.
The timeout of 2 s was rejected for it: a metadata write can need several syncs, and brokers that share a hung device must all show a delay before the first reports a stall, or they would be fenced in turn.
A fixed 8 s was wrong too: with syncs of up to 3 s on all disks, `SlowDiskTest` fenced a witness. The timeout now grows with the broker's recent writes.

**Cost.** One sync every 5 s on an idle broker, whose disk therefore never spins down. The fencing takes 8 to 13 s, unless a write arrives. A real broker was fenced 8.4 s after `fsfreeze`.

**Test.** In `BareMajorityTest`: `replacesIdleWitnessesWhoseDisksHang`, `restoresWitnessesWhoseDisksRecover`, `fencesIdleBrokerWhoseDiskHangs`, `fencesBrokerWhoseDiskHangsInIdleClusterUntilItRecovers` and `fencesNoIdleBrokerWhileAllDisksHang`.
