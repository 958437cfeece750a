package io.quorumlog.storage.state;

import java.util.Collection;

/**
 * Divides a store's extents among its logs, so that their heap depends on the log count alone.
 * {@code MemoryBudget} charges each replica for its part, and the base heap covers {@link
 * #SHARED_COUNT}. Extents only shorten searches in the on-disk indexes, and large logs gain most
 * from them (journal/retained-data.md).
 *
 * @param equalCount the extents that every log may have
 * @param countPerByte the further ones for each byte of a log
 */
public record ExtentBudget(int equalCount, double countPerByte) {
  /** Retention by size deletes whole extents, so no log has fewer. */
  private static final int MIN_COUNT_PER_LOG = 4;

  private static final int SHARED_COUNT_PER_LOG = 2;
  private static final int SHARED_COUNT = 32_768;

  /** Gives half of the shared extents to {@code logs} equally, and half by their sizes. */
  public static ExtentBudget divideAmong(Collection<LogState> logs) {
    long halfCount = (SHARED_COUNT + (long) SHARED_COUNT_PER_LOG * logs.size()) / 2;
    long totalBytes = logs.stream().mapToLong(LogState::getSizeBytes).sum();
    return new ExtentBudget(
        MIN_COUNT_PER_LOG + (int) (halfCount / Math.max(1, logs.size())),
        (double) halfCount / Math.max(1, totalBytes));
  }

  /** Returns how many extents the checkpoints may give {@code log}. */
  public int getLimit(LogState log) {
    return (int) Math.min(Integer.MAX_VALUE, equalCount + countPerByte * log.getSizeBytes());
  }

  /** Returns how many further extents a compaction may give {@code log}. */
  public int getCompactedLimit(LogState log) {
    return getLimit(log) / MIN_COUNT_PER_LOG;
  }
}
