package io.quorumlog.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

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
   * Returns whether a committed prefix would survive the rollback of any one voter of {@code
   * members}: the voters that lack it are no majority even with that one, or half of the witnesses
   * have stored its position. Fewer than three voters tolerate no rollback, and without witnesses
   * only verified voters form a bare majority.
   *
   * @param hasStoredPrefix whether the controller or broker with that id has stored the prefix
   */
  public static boolean survivesRollback(DurableMetadataLog members, IntPredicate hasStoredPrefix) {
    int voterCount = members.voterIds().size();
    return voterCount < 3
        || voterCount - members.voterIds().stream().filter(hasStoredPrefix::test).count() + 1
            <= voterCount / 2
        || 2 * members.witnessIds().stream().filter(hasStoredPrefix::test).count()
            >= members.witnessIds().size();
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
