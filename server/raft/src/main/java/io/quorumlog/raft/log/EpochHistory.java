package io.quorumlog.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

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
  public EpochHistory extendTo(LogPosition position) {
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
  public boolean contradictsPosition(LogPosition position) {
    boolean isDiscarded =
        epochEnds.size() == MAX_EPOCH_COUNT && position.epoch() < epochEnds.getFirst().epoch();
    return position.endOffset() > 0
        && !isDiscarded
        && epochEnds.stream()
            .noneMatch(
                end -> end.epoch() == position.epoch() && end.endOffset() >= position.endOffset());
  }

  /** Returns the history of a log that replaces both this one and that of {@code other}. */
  public EpochHistory mergeHistory(EpochHistory other) {
    SortedMap<Integer, LogPosition> endsByEpoch = new TreeMap<>();
    Stream.concat(epochEnds.stream(), other.epochEnds.stream())
        .sorted()
        .forEach(end -> endsByEpoch.put(end.epoch(), end));
    return new EpochHistory(
        endsByEpoch.values().stream()
            .skip(Math.max(0, endsByEpoch.size() - MAX_EPOCH_COUNT))
            .toList());
  }
}
