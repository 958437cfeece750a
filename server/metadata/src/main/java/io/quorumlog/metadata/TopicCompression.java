package io.quorumlog.metadata;

/**
 * The codec in which a topic stores its batches, whichever the producer chose.
 *
 * @param codecName none, gzip, snappy, lz4 or zstd
 * @param level 0 for a codec without levels
 */
public record TopicCompression(String codecName, int level) {}
