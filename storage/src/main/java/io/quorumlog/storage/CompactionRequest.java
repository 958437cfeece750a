package io.quorumlog.storage;

/** Asks to compact the batches of a log that end at or below {@code maxOffset}. */
record CompactionRequest(CompactionPolicy policy, long maxOffset) {}
