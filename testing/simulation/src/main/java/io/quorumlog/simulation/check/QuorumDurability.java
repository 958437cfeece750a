package io.quorumlog.simulation.check;

import java.util.List;
import java.util.Map;

/**
 * Raft's definition of a committed prefix, in terms of the voters' disks alone: a majority has
 * synced it, and no voter that lacks it could be elected. It fails as soon as a power loss could
 * lose the prefix, whether or not one follows.
 */
public final class QuorumDurability {
  private QuorumDurability() {}

  /**
   * Returns whether a prefix that ends at {@code endOffset} is committed.
   *
   * @param intactLogs the logs of the controllers without a disk fault, by id. Each other one
   *     counts as one that has the prefix and grants no vote.
   */
  public static boolean isCommitted(
      long endOffset, Map<Integer, DurableMetadataLog> intactLogs, List<Integer> initialVoterIds) {
    return intactLogs.isEmpty()
        || intactLogs.values().stream()
            .flatMap(log -> log.epochs().stream())
            .distinct()
            .anyMatch(
                epoch ->
                    intactLogs.entrySet().stream()
                        .filter(candidate -> !candidate.getValue().containsPrefix(epoch, endOffset))
                        .noneMatch(
                            candidate ->
                                canWin(
                                    candidate.getKey(),
                                    candidate.getValue(),
                                    intactLogs,
                                    initialVoterIds)));
  }

  /**
   * If a majority lacks a prefix, its most recent log gets all its votes, so this count also covers
   * a missing sync.
   */
  private static boolean canWin(
      int candidateId,
      DurableMetadataLog candidate,
      Map<Integer, DurableMetadataLog> logs,
      List<Integer> initialVoterIds) {
    List<Integer> voterIds =
        candidate.voterIds().isEmpty() ? initialVoterIds : candidate.voterIds();
    return voterIds.contains(candidateId)
        && logs.entrySet().stream()
                .filter(
                    voter ->
                        voterIds.contains(voter.getKey())
                            && voter.getValue().permitsVoteFor(candidate))
                .count()
            > voterIds.size() / 2;
  }
}
