# A full broker served a deleted topic, and acknowledged writes to it

**Found by** model-run tests of the control plane and of the operator's tools.

**Symptom.** A broker without a free byte stayed unfenced with old topics and ACLs. When space returned, it acknowledged records for a topic that had been deleted and created again.

**Cause.** Fetching paused at 2 MiB of unsynced entries, and nothing reported that. `DeletedTopicNames` did not wait for full brokers.

**Fix.** While its write waits for space, a broker keeps applying entries, and trims them with snapshots in memory. Fencing alone would keep it from applying the deletions that
free space. If a hung write pauses fetching, the broker reports a stall and is fenced. A deleted name waits for every unfenced broker.

**Cost.** Such a broker's log resumes only when a whole snapshot fits. A full broker that receives no metadata delays the reuse of a name.

**Test.** `MetadataDiskFaultTest`, `TopicRecreationTest.reservesDeletedNameWhileAFullBrokerAppliesNoMetadata`.
