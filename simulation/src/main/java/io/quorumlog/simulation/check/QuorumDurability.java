package io.quorumlog.simulation.check;

import java.util.Collection;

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
   * @param intactLogs the logs of the voters without a disk fault. Each other voter counts as one
   *     that has the prefix and grants no vote.
   */
  public static boolean isCommitted(
      long endOffset, Collection<DurableMetadataLog> intactLogs, int voterCount) {
    int majoritySize = voterCount / 2 + 1;
    return intactLogs.size() < majoritySize
        || intactLogs.stream()
            .flatMap(log -> log.epochs().stream())
            .distinct()
            .anyMatch(
                epoch ->
                    intactLogs.stream()
                        .filter(candidate -> !candidate.containsPrefix(epoch, endOffset))
                        .allMatch(candidate -> countVotes(candidate, intactLogs) < majoritySize));
  }

  /**
   * If a majority lacks a prefix, its most recent log gets all its votes, so this count also covers
   * a missing sync.
   */
  private static long countVotes(
      DurableMetadataLog candidate, Collection<DurableMetadataLog> logs) {
    return logs.stream().filter(log -> log.permitsVoteFor(candidate)).count();
  }
}
