package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A group's committed offset is a linearizable register. A commit without an acknowledgement may
 * take effect later, but only once, and not after a higher offset was acknowledged. The exception
 * is a commit on a connection that had not answered yet, which the broker may accept after a newer
 * one.
 */
final class CommittedOffsetChecker implements Checker {
  private static final long NO_OFFSET = -1;

  private final Map<String, Long> currentOffsets = new HashMap<>();
  private final Set<Observation.OffsetCommitted> unresolvedCommits = new HashSet<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.OffsetCommitted commit when commit.acknowledged() -> {
        currentOffsets.put(commit.groupId(), commit.offset());
        unresolvedCommits.removeIf(
            earlier ->
                earlier.connectionAnswered()
                    && earlier.groupId().equals(commit.groupId())
                    && earlier.offset() < commit.offset());
      }
      case Observation.OffsetCommitted commit -> unresolvedCommits.add(commit);
      case Observation.CommittedOffsetRead(String groupId, long offset) -> {
        long expectedOffset = currentOffsets.getOrDefault(groupId, NO_OFFSET);
        require(
            offset == expectedOffset
                || unresolvedCommits.removeIf(
                    commit -> commit.groupId().equals(groupId) && commit.offset() == offset),
            () ->
                "group %s returned offset=%d, expected %d"
                    .formatted(groupId, offset, expectedOffset));
        currentOffsets.put(groupId, offset);
      }
      default -> {}
    }
  }
}
