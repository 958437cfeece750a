# Replicas that had repaired each other never got a leader

**Found by** a model-run test of recovery.

**Symptom** Three replicas had each lost a different segment. All logged that they were readable again, but the controller kept reporting them as damaged.

**Cause** `PartitionRecovery` kept each answer for the whole leader epoch, although a range repair changes it.

**Fix** It asks a broker again every second about the logs that it has reported as damaged. A notice from the broker was rejected, because it can be lost with a controller.

**Cost** One request per second to each broker with damaged logs of leaderless partitions.

**Test** `RecoveryProgressTest.electsReplicaOnceItsRangesAreRepaired`
