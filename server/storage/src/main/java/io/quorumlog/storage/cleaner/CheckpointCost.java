package io.quorumlog.storage.cleaner;

/**
 * What the store has written from one checkpoint to the next.
 *
 * @param storedBytes the batches that were moved to a segment
 * @param writtenBytes the WAL's frames and all files of the checkpoint
 */
public record CheckpointCost(long storedBytes, long writtenBytes, long elapsedMillis) {}
