package io.quorumlog.storage.cleaner;

import io.quorumlog.storage.CompactionPolicy;

/** Asks to compact the batches of a log up to the first batch end at or above {@code maxOffset}. */
public record CompactionRequest(CompactionPolicy policy, long maxOffset, CompactionPermit permit) {}
