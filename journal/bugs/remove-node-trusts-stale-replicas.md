# `remove-node` could delete data on an outdated description

**Found by** a model's review of the code.

**Cause.** The command counted the broker's replicas in a Metadata response, which a cut-off broker answers from old metadata.

**Fix.** For the commands' client id, the controller refuses to unregister a broker that has a replica, even if it is already unregistered. The deletion follows only a success.

**Test.** `FrozenBrokerOperationsTest.unregistersNoBrokerThatHasReplica`.
