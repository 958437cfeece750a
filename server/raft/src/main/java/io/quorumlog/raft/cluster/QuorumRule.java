package io.quorumlog.raft.cluster;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Which nodes can elect a leader or commit an entry. Both need a <em>supermajority</em> of voters,
 * or a majority of voters together with enough witnesses.
 *
 * <p>Raft's majorities may share a single voter, so one restored disk image can lose a committed
 * entry. Here an election shares two nodes with every other quorum: two voters, or a voter and a
 * witness. One of them remembers, so Raft's safety argument holds under any one disk fault.
 *
 * <p>Each method takes the {@link DiskTrust} of the voters that have answered, and the witnesses
 * that have answered without known data loss.
 *
 * @param witnessSets the committed witness set, followed by each later one in the log. Any of those
 *     may be committed without this voter knowing it, so a quorum needs each (joint consensus).
 */
public record QuorumRule(VoterSet voters, List<List<Integer>> witnessSets) {
  /** Needs more than half of each witness set. */
  public boolean isElectionQuorum(Collection<DiskTrust> voterTrust, Set<Integer> witnessIds) {
    return isQuorum(voterTrust, ids -> isMajorityOf(ids, witnessIds));
  }

  /** Needs half of each witness set, which suffices to intersect every election. */
  public boolean isCommitQuorum(Collection<DiskTrust> voterTrust, Set<Integer> witnessIds) {
    return isQuorum(voterTrust, ids -> 2 * countCommonIds(ids, witnessIds) >= ids.size());
  }

  /**
   * Returns whether a majority remains without the voters that are known to have lost data, or else
   * without any one voter. All voters always suffice, since no further one could hold an entry.
   */
  public boolean isSupermajority(Collection<DiskTrust> voterTrust) {
    int suspectCount = Math.max(1, Collections.frequency(voterTrust, DiskTrust.LOST_DATA));
    return voterTrust.size() >= Math.min(voters.getSize(), voters.getMajoritySize() + suspectCount);
  }

  /** Returns whether a majority of voters has no known data loss. */
  public boolean isIntactMajority(Collection<DiskTrust> voterTrust) {
    return voterTrust.size() - Collections.frequency(voterTrust, DiskTrust.LOST_DATA)
        >= voters.getMajoritySize();
  }

  public boolean isVerifiedMajority(Collection<DiskTrust> voterTrust) {
    return Collections.frequency(voterTrust, DiskTrust.VERIFIED) >= voters.getMajoritySize();
  }

  /** Returns the members of all {@link #witnessSets}. */
  public Set<Integer> collectWitnessIds() {
    Set<Integer> witnessIds = new TreeSet<>();
    witnessSets.forEach(witnessIds::addAll);
    return witnessIds;
  }

  /** Returns whether {@code nodeIds} includes more than half of {@code witnessSet}. */
  public static boolean isMajorityOf(List<Integer> witnessSet, Set<Integer> nodeIds) {
    return 2 * countCommonIds(witnessSet, nodeIds) > witnessSet.size();
  }

  /**
   * A log names no witness before its first broker serves. Until then, a bare majority counts only
   * if it is verified, which excludes a restored image.
   */
  private boolean isQuorum(
      Collection<DiskTrust> voterTrust, Predicate<List<Integer>> hasEnoughWitnesses) {
    return isSupermajority(voterTrust)
        || (isIntactMajority(voterTrust)
            && witnessSets.stream()
                .allMatch(
                    ids ->
                        ids.isEmpty()
                            ? isVerifiedMajority(voterTrust)
                            : hasEnoughWitnesses.test(ids)));
  }

  private static long countCommonIds(List<Integer> witnessSet, Set<Integer> nodeIds) {
    return witnessSet.stream().filter(nodeIds::contains).count();
  }
}
