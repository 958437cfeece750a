package io.quorumlog.raft.log;

import io.quorumlog.common.wire.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where each recent epoch of a committed log ends. It lets a node check its own entries against a
 * snapshot that has replaced them.
 *
 * @param epochEnds the last position of each epoch, oldest first
 * @param idsByEpoch the {@link LogEntry#epochId} of those that have one
 */
public record EpochHistory(List<LogPosition> epochEnds, @Since(7) Map<Integer, Long> idsByEpoch) {
  static final EpochHistory EMPTY = new EpochHistory(List.of(), Map.of());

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
    return new EpochHistory(ends, idsByEpoch);
  }

  /** Returns this history with the epoch id of {@code entry}, if it has one. */
  EpochHistory addEpochId(LogEntry entry) {
    return entry.epochId() == LogEntry.NO_EPOCH_ID
        ? this
        : new EpochHistory(epochEnds, mergeIds(Map.of(entry.epoch(), entry.epochId())));
  }

  long findEpochId(int epoch) {
    return idsByEpoch.getOrDefault(epoch, LogEntry.NO_EPOCH_ID);
  }

  /** Returns whether the log of {@code other} is known not to be a prefix of this one. */
  public boolean contradictsSnapshot(Snapshot other) {
    int epoch = other.position().epoch();
    return contradictsPosition(other.position())
        || LogEntry.areEpochIdsDifferent(findEpochId(epoch), other.history().findEpochId(epoch));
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

  /** Returns the history of a log that replaces both this one and that of {@code other}. */
  public EpochHistory mergeHistory(EpochHistory other) {
    SortedMap<Integer, LogPosition> endsByEpoch = new TreeMap<>();
    Stream.concat(epochEnds.stream(), other.epochEnds.stream())
        .sorted()
        .forEach(end -> endsByEpoch.put(end.epoch(), end));
    return new EpochHistory(
        endsByEpoch.values().stream()
            .skip(Math.max(0, endsByEpoch.size() - MAX_EPOCH_COUNT))
            .toList(),
        mergeIds(other.idsByEpoch));
  }

  /** An epoch with two ids gets none, so that both its logs match. */
  private Map<Integer, Long> mergeIds(Map<Integer, Long> otherIds) {
    NavigableMap<Integer, Long> ids = new TreeMap<>(idsByEpoch);
    otherIds.forEach(
        (epoch, id) ->
            ids.merge(
                epoch, id, (first, second) -> first.equals(second) ? first : LogEntry.NO_EPOCH_ID));
    while (ids.size() > MAX_EPOCH_COUNT) {
      ids.pollFirstEntry();
    }
    return Collections.unmodifiableMap(ids);
  }
}
