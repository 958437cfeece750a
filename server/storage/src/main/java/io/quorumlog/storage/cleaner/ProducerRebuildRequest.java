package io.quorumlog.storage.cleaner;

/**
 * Asks for a {@link ProducerRebuild}.
 *
 * @param lostSpillNumber identifies the loss, so that a repeated request has no effect
 * @param nowMillis the running time, which dates the rebuilt producers
 * @param skipsUnreadableBatches whether to give up their producers instead of the rebuild
 */
public record ProducerRebuildRequest(
    int lostSpillNumber, long nowMillis, boolean skipsUnreadableBatches) {}
