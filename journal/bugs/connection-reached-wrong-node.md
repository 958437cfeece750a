# Brokers stayed connected to the wrong controller

**Found by** a model-run test of the control plane.

**Symptom.** Two standbys restarted at each other's IP address, and their DNS records followed 3 s later. Once one of them was active, no broker's request
reached it. A follower's crash then stopped the writes to its partitions.

**Cause.** The handshake checked the dialed name or address, but not the node. Only Raft and replication links compared ids in their own messages.

**Fix.** `Network.connect` requires the peer's `node.id`. The handshake carries it under its MAC, and any other node refuses. The caller sees a refused connection and dials again.
The simulator applies the same check.

**Cost.** Four bytes per handshake.

**Test.** `NodeAuthenticationTest.refusesConnectionThatWasMeantForAnotherNodeAtThisAddress` and `ExchangedAddressTest`.
