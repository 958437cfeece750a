# `kafka-reassign-partitions` failed on its own rollback file

**Found by** a model-run test of Kafka's tools.

**Cause.** The file names each replica's directory, so the tool sends AlterReplicaLogDirs, which was not served. It exited with 1 after it had started the moves.

**Fix.** The request succeeds for the broker's one directory once the replica is assigned there, and moves nothing.

**Test.** `OperationCommandsTest.cancelsMoveAndChangesReplicationFactorWithKafkasTool`.
