package io.quorumlog.storage;

/** Asks to compact the batches of a log up to the first batch end at or above {@code maxOffset}. */
record CompactionRequest(CompactionPolicy policy, long maxOffset) {}
