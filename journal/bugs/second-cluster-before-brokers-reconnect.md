# Empty controllers created a second cluster before the running brokers had reconnected

**Found by** a model-run test of the control plane, from the code.

**Symptom.** In the simulator, all controllers and one broker restarted empty, and created a cluster while the other brokers ran.

**Cause.** `GenesisGuard` waited 300 ms, but a running broker needs up to 1.6 s to replace a dead connection.

**Fix.** It waits for `controller.quorum.witness.connect.wait.ms`, like a restarted candidate.

Still open: if every intact broker is down or cut off for longer, the second cluster is created. The empty nodes then have the same disks, files and
messages as those of a new cluster, so no rule can tell the two apart without a step by the operator. The wait protects only availability: a broker
of the first cluster exits with its data unchanged, and the controllers can be restored from it. Three alternatives were rejected:

- A formatting step, or a cluster id in the configuration, would break every existing procedure that creates a cluster.
- Waiting for most of `cluster.initial.broker.count` empty brokers would block a script that starts each broker after the previous one is ready.
- If running brokers did not exit, two clusters would answer behind the same bootstrap addresses.

**Cost.** A new cluster is created up to 1.7 s later.

**Test.** `GenesisTest.createsNoSecondClusterBeforeRunningObserversHaveReconnected` and `restoresAllEntriesFromObserverAfterCreationOfSecondCluster`.
The open case is marked as expected to fail beside them. The stalls of `ClusterCreationTest` have moved with the creation.
