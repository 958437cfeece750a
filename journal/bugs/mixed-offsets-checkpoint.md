# Chunks of two offsets checkpoints counted as one

**Found by** model-run tests of the coordinator under overload, and of producers.

**Symptom.** After a restart, OffsetFetch returned older offsets than were acknowledged, or all groups of an offsets partition stayed unavailable.

**Cause.** The leader went on to the next chunk after a refused one, and `LogReplay` compared only chunk indexes. Chunk 0 of one attempt and chunk 1 of the next looked complete,
and the log was deleted behind them.

**Fix.** `CheckpointWriter` repeats a refused chunk before it writes the next. Abandoning the attempt was rejected, because a large checkpoint would never complete under lasting load.
`LogReplay` joins only chunks with the same `checkpointOffset`, which also protects logs that were written before.

A log that is already damaged has two ways back. A leader that still has the state in memory writes a checkpoint at once. Otherwise `OffsetsLogSalvage` collects the groups that are
intact in the chunks, applies the later commits, and writes the result as `ReplacementChunk` records, which every replica loads. That loses the remaining offsets, and a consumer
without an offset may skip records, so it waits for `offsets.salvage.partitions`. The value names the start offset, so a forgotten setting cannot cover another loss.
Chunks whose predecessors are gone are not read: they begin in the middle of a group, and the format has no marker to find the next one.

**Cost.** A new record tag. A log with both mixed chunks, which used to give older offsets without an error, now waits for the operator.

**Test.** `IncompleteCheckpointTest`.
