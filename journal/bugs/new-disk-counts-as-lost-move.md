# Open: an empty replacement disk counts as evidence of a lost move

**Found by** a model-run test of [the rule for lost moves](lost-move-empties-partition.md).

**Symptom.** All nodes lose power, one broker loses `metadata/`, and another gets an empty disk and then restarts or was unregistered. Their common partitions need `recover`, although two complete replicas run.

**Cause.** The controllers know of the new disk only during the broker's first registration with it. Afterwards its absent log looks like one that a move has deleted.

**Why it is open.** Telling them apart needs a durable record of each log that a broker has deleted. It was not attempted. The rule stays, because without it a stale replica leads.

**Test.** `LostMetadataTest.electsIntactReplicaIfOneBrokerLosesMetadataAndAnotherRestartsOnANewDisk`, which is expected to fail.
