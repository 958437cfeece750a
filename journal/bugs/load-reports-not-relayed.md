# One broken link to the active controller stopped the repair of replicas

**Found by** a model-run test of the operator's tools.

**Symptom** Broker 4 reached only the standbys. The replicas of a crashed broker of its rack were never rebuilt.

**Cause** Load reports were not relayed, and a repair waits for the report of the best receiver.

**Fix** A report to the active controller takes the route of the broker's requests.

**Cost** The standby forwards those reports on the loop that handles heartbeats.

**Test** `ReplicaRepairTest.rebuildsReplicaInItsRackOnBrokerThatReachesOnlyStandbys`
