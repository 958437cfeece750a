package io.quorumlog.storage;

/**
 * The batches of one producer from {@code firstOffset} to the abort marker at {@code markerOffset}.
 *
 * @param stableOffset no transaction with a later marker starts below it
 */
public record AbortedTransaction(
    long producerId, long firstOffset, long markerOffset, long stableOffset) {}
