package io.quorumlog.raft.log;

/**
 * The end of a log prefix. The order is Raft's "at least as up-to-date" (section 5.4.1).
 *
 * @param epoch the epoch of the prefix's last entry
 * @param endOffset the offset after that entry
 */
public record LogPosition(int epoch, long endOffset) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  public LogPosition {
    if (epoch < 0 || endOffset < 0) {
      throw new IllegalArgumentException(
          "negative epoch=%d or endOffset=%d".formatted(epoch, endOffset));
    }
  }

  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(endOffset, other.endOffset);
  }
}
