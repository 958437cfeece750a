package io.quorumlog.raft.log;

import java.util.ArrayList;
import java.util.List;

/**
 * Where each recent epoch of a committed log ends. It lets a node check its own entries against a
 * snapshot that has replaced them.
 *
 * @param epochEnds the last position of each epoch, oldest first
 */
public record EpochHistory(List<LogPosition> epochEnds) {
  static final EpochHistory EMPTY = new EpochHistory(List.of());

  private static final int MAX_EPOCH_COUNT = 1024;

  /** Returns the history of the log that continues to {@code position}. */
  EpochHistory extendTo(LogPosition position) {
    List<LogPosition> ends = new ArrayList<>(epochEnds);
    if (!ends.isEmpty() && ends.getLast().epoch() == position.epoch()) {
      ends.removeLast();
    } else if (ends.size() == MAX_EPOCH_COUNT) {
      ends.removeFirst();
    }
    ends.add(position);
    return new EpochHistory(ends);
  }

  /**
   * Returns whether {@code position}, at or below the end of this log, is known not to be in it.
   */
  boolean contradictsPosition(LogPosition position) {
    boolean isDiscarded =
        epochEnds.size() == MAX_EPOCH_COUNT && position.epoch() < epochEnds.getFirst().epoch();
    return position.endOffset() > 0
        && !isDiscarded
        && epochEnds.stream()
            .noneMatch(
                end -> end.epoch() == position.epoch() && end.endOffset() >= position.endOffset());
  }
}
