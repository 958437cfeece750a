# `rebalance` put two replicas on one machine

**Found by** a model-run test of the operator's tools.

**Symptom.** With one advertised client host for all brokers, 60 of 60 partitions ended with two replicas on a machine.

**Cause.** The command took the client listener's host for the machine. The controllers use the internal listener's.

**Fix.** It reads that host from each running broker's configuration. A broker that is down still counts by its client host, and receives nothing.

**Cost.** None.

**Test.** `OperationReportsTest.keepsReplicasOnSeparateMachinesBehindOneClientHost`.
