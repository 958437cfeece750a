# A process that never registered limited all metadata

**Found by** a model-run review of [the check of added brokers](added-broker-cannot-hold-metadata.md), and shown in the simulator.

**Symptom.** A registered broker returned with an empty disk and too small a heap, and exited as it should. New topics, ACLs and settings then got `POLICY_VIOLATION` until it was unregistered.

**Cause.** The controllers recorded the heap in every heartbeat under its broker id. A process sends heartbeats before it registers, so the refused one replaced the heap of the registered one. A second process with a live broker's id did the same.

**Fix.** `HeartbeatTable` records a heap only from the process that the image shows as registered.

**Cost.** A changed heap counts from the first heartbeat after the registration, instead of from the first one. The broker is fenced until then.

**Test.** `MetadataHeapLimitTest.admitsMetadataAfterExitOfEmptyBrokerWhoseHeapCannotHoldIt`.
