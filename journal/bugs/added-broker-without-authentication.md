# `cluster add-node` added a broker without authentication

**Found by** a model-run test of the operator's tools.

**Symptom.** In a cluster whose brokers had `listeners=SASL_PLAINTEXT://...`, the new broker listened on `PLAINTEXT`, and an anonymous client deleted a topic through it.

**Cause.** The new node's own settings replaced the template's `listeners`, and a listener's name selects its protocol.

**Fix.** The new broker gets every client listener of the template under its name. Dropping a second one could turn ACLs off. On a machine without a broker
to copy, the command refuses if the cluster enforces ACLs.

**Cost.** None.

**Test.** `ClusterConfiguratorTest.givesAddedBrokerEveryListenerOfTheOthers`.
