package io.quorumlog.raft.election;

import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.QuorumRule;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.VoterMessage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The responses to one round of pre-votes or votes.
 *
 * @param roundId random, so that no response to an earlier round or process matches
 * @param isGenesis whether the round creates the cluster, which needs every voter
 * @param hasLongerLog whether a voter has refused because its own log is longer
 */
public record VoteTally(
    long roundId,
    boolean isGenesis,
    SortedMap<Integer, DiskTrust> grants,
    SortedMap<Integer, WitnessVote> witnessVotes,
    boolean hasLongerLog) {
  /** A witness's last response. */
  public enum WitnessVote {
    GRANTED,
    REFUSED,
    LOST_DATA
  }

  static VoteTally createEmpty(long roundId, boolean isGenesis) {
    return new VoteTally(
        roundId, isGenesis, Collections.emptySortedMap(), Collections.emptySortedMap(), false);
  }

  VoteTally withGrant(int voterId, DiskTrust trust) {
    return new VoteTally(
        roundId, isGenesis, copyWith(grants, voterId, trust), witnessVotes, hasLongerLog);
  }

  VoteTally withResponse(NodeView view, int voterId, VoterMessage.VoteResponse response) {
    if (response.roundId() != roundId || !view.rule().voters().containsVoter(voterId)) {
      return this;
    }
    if (response.isGranted()) {
      return withGrant(voterId, response.trust());
    }
    boolean isLonger = response.endPosition().compareTo(view.endPosition()) > 0;
    return new VoteTally(roundId, isGenesis, grants, witnessVotes, hasLongerLog || isLonger);
  }

  VoteTally withResponse(int witnessId, FetchMessage.WitnessVoteResponse response) {
    if (response.roundId() != roundId) {
      return this;
    }
    WitnessVote vote = response.isGranted() ? WitnessVote.GRANTED : WitnessVote.REFUSED;
    return new VoteTally(
        roundId,
        isGenesis,
        grants,
        copyWith(witnessVotes, witnessId, response.hasLostData() ? WitnessVote.LOST_DATA : vote),
        hasLongerLog);
  }

  /** Returns whether the responses elect a leader. The answer never depends on time. */
  boolean isQuorum(QuorumRule rule) {
    if (isGenesis) {
      return isUnanimous(rule);
    }
    // If a majority has lost its data, observers may hold the only copies of a committed entry.
    boolean hasMajorityLostData =
        Collections.frequency(grants.values(), DiskTrust.LOST_DATA)
            >= rule.voters().getMajoritySize();
    return rule.isElectionQuorum(grants.values(), selectWitnessIds(WitnessVote.GRANTED::equals))
        && (!hasMajorityLostData || haveWitnessesResponded(rule));
  }

  boolean isUnanimous(QuorumRule rule) {
    return grants.size() == rule.voters().getSize();
  }

  /** Returns whether most of each witness set has responded with intact disks, or all of it. */
  boolean haveWitnessesResponded(QuorumRule rule) {
    return rule.witnessSets().stream()
        .allMatch(ids -> hasIntactMajorityResponded(ids) || witnessVotes.keySet().containsAll(ids));
  }

  boolean hasIntactMajorityResponded(List<Integer> witnessSet) {
    return QuorumRule.isMajorityOf(
        witnessSet, selectWitnessIds(vote -> vote != WitnessVote.LOST_DATA));
  }

  Set<Integer> selectWitnessIds(Predicate<WitnessVote> condition) {
    Set<Integer> witnessIds = new TreeSet<>(witnessVotes.keySet());
    witnessIds.removeIf(witnessId -> !condition.test(witnessVotes.get(witnessId)));
    return witnessIds;
  }

  private static <T> SortedMap<Integer, T> copyWith(SortedMap<Integer, T> map, int key, T value) {
    SortedMap<Integer, T> copy = new TreeMap<>(map);
    copy.put(key, value);
    return Collections.unmodifiableSortedMap(copy);
  }

  @Override
  public String toString() {
    return "votes=%s, witnessVotes=%s".formatted(grants, witnessVotes);
  }
}
