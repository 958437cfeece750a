package io.quorumlog.storage;

import io.quorumlog.common.wire.WireCodec;

/**
 * What a replica knows of the timestamps of its records from {@code startOffset} to {@code
 * endOffset} without the object store.
 *
 * @param maxTimestampMillis no record has a larger timestamp
 * @param isLastBatchDated whether the last batch has a timestamp. Otherwise its age is unknown.
 */
public record RemoteSummary(
    long startOffset, long endOffset, long maxTimestampMillis, boolean isLastBatchDated) {
  public static final WireCodec<RemoteSummary> CODEC = WireCodec.forType(RemoteSummary.class);

  /** Returns whether the range includes all remote records of {@code log}. */
  public boolean coversRemoteRecords(ReadableLog log) {
    return startOffset <= log.getEarliestOffset() && log.getStartOffset() <= endOffset;
  }
}
