# A log that was never created counts as evidence of a lost move

**Found by** a model-run test of the core.

**Symptom.** A topic is created while a broker is down. After a full stop, that broker starts first, without `metadata/`. The partition stays leaderless until `recover`, although two complete replicas run.

**Cause.** [The rule for lost moves](lost-move-empties-partition.md) takes any absent log on such a disk for one that a move has deleted.

**Fix.** None. The broker's absence from the recorded ISR proves nothing: in lost entries it may have joined the ISR, outlived the others, and completed a move. Its disk and the other replicas' logs are then the same as here,
and an election would drop acknowledged records. Telling the two apart needs a durable record of each deleted log outside `metadata/`, which was not built.

**Test.** `BrokerWithoutMetadataTest.electsCompleteReplicaIfBrokerWithoutMetadataNeverCreatedItsLog`.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
