package io.quorumlog.harness.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One group's committed offset as a linearizable register whose commits have unique offsets. A
 * commit without an acknowledgement may take effect later, but only once.
 *
 * <p>Times may have any unit. Check the reads in the order of their end times, each after adding
 * the commits that started before it ended.
 */
public final class OffsetRegister {
  /** The result of a read before the first commit. */
  public static final long NO_OFFSET = -1;

  /**
   * An attempt to commit {@code offset}.
   *
   * @param isOrdered whether the commit must not take effect after a higher offset was acknowledged
   */
  public record Commit(
      long offset, long startTime, long endTime, boolean isAcknowledged, boolean isOrdered) {}

  /** The register held {@code offset} at some instant of this acknowledged commit or read. */
  private record Operation(long offset, long startTime, boolean isCommit) {}

  private final Map<Long, Commit> commitsByOffset = new HashMap<>();
  private final NavigableMap<Long, List<Operation>> operationsByEndTime = new TreeMap<>();

  /** For each offset, the earliest time by which its commit is known to have taken effect. */
  private final Map<Long, Long> effectiveTimes = new HashMap<>();

  public OffsetRegister() {
    addCommit(new Commit(NO_OFFSET, Long.MIN_VALUE, Long.MIN_VALUE, true, true));
  }

  public void addCommit(Commit commit) {
    commitsByOffset.put(commit.offset(), commit);
    effectiveTimes.remove(commit.offset());
    if (commit.isAcknowledged()) {
      addOperation(new Operation(commit.offset(), commit.startTime(), true), commit.endTime());
    }
  }

  /** Adds a read that returned {@code offset}, and describes the violation, if it is one. */
  public Optional<String> checkRead(long offset, long startTime, long endTime) {
    Commit commit = commitsByOffset.get(offset);
    if (commit == null || commit.startTime() > endTime) {
      return Optional.of("offset %d was never committed before".formatted(offset));
    }
    Optional<Operation> overwrite = findOverwrite(commit, startTime);
    if (overwrite.isEmpty()) {
      addOperation(new Operation(offset, startTime, false), endTime);
    }
    return overwrite.map(
        operation ->
            "offset %d was %s before"
                .formatted(operation.offset(), operation.isCommit() ? "acknowledged" : "read"));
  }

  /** Returns an operation that ended before {@code time} and shows {@code commit} overwritten. */
  private Optional<Operation> findOverwrite(Commit commit, long time) {
    long effectiveTime = effectiveTimes.getOrDefault(commit.offset(), Long.MAX_VALUE);
    return operationsByEndTime.subMap(Math.min(commit.startTime(), time), time).values().stream()
        .flatMap(List::stream)
        .filter(operation -> operation.offset() != commit.offset())
        .filter(
            operation ->
                operation.startTime() > effectiveTime
                    || (commit.isOrdered()
                        && operation.isCommit()
                        && operation.offset() > commit.offset()))
        .findFirst();
  }

  private void addOperation(Operation operation, long endTime) {
    operationsByEndTime.computeIfAbsent(endTime, _ -> new ArrayList<>()).add(operation);
    effectiveTimes.merge(operation.offset(), endTime, Math::min);
  }
}
