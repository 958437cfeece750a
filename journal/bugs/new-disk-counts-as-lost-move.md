# An empty replacement disk counted as evidence of a lost move

**Found by** a model-run test of [the rule for lost moves](lost-move-empties-partition.md).

**Symptom.** All nodes lose power, one broker loses `metadata/`, and another gets an empty disk and then restarts or was unregistered. Their common partitions need `recover`, although two complete replicas run.

**Cause.** The controllers know of the new disk only during the broker's first registration with it. Afterwards its absent log looks like one that a move has deleted.

**Fix.** A broker that has applied a lost move runs only after its `metadata/` was deleted. An absent log therefore counts only on a disk that has the file `metadata-loss`,
which a broker now also writes if moves have left it no log.

**Cost.** One field in a replica's answer to an election. A new disk whose `metadata/` is deleted too can still count as evidence.

**Test.** `BrokerWithoutMetadataTest.electsIntactReplicaIfOneBrokerLosesMetadataAndAnotherRestartsOnANewDisk`.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
