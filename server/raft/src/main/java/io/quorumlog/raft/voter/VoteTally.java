package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.VoterSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The support that one round of an election has gathered, and the rule for when it suffices. With
 * intact disks every rule implies a majority, so it is at least as safe as Raft's.
 */
final class VoteTally {
  /** The ground on which a candidate wins. */
  enum Rule {
    /** All voters are present and empty. */
    GENESIS,
    /** A majority of verified voters, or the only voter. */
    VERIFIED_MAJORITY,
    /**
     * A majority remains without the voters known to have lost data, or else without any one voter.
     */
    SUPERMAJORITY,
    /**
     * A majority of voters in any state, and brokers that hold no entry that the candidate lacks.
     */
    WITNESSED_MAJORITY
  }

  /** How long the candidate has waited for absent voters and brokers. */
  enum Wait {
    NONE,
    /** Those that are connected have had time to answer. */
    FOR_RESPONSES,
    /** Running brokers have also had time to connect to this process. */
    FOR_CONNECTIONS
  }

  private final VoterSet voters;
  private final boolean isGenesis;
  private final Supplier<List<Set<Integer>>> possibleWitnessSets;
  private final Map<Integer, DiskTrust> grants = new TreeMap<>();
  private final Set<Integer> supportingObserverIds = new TreeSet<>();
  private final Set<Integer> reportingObserverIds = new TreeSet<>();
  private boolean isVetoed;

  /**
   * {@code possibleWitnessSets} gives the witnesses of every prefix that may be committed, or no
   * set while they are unknown.
   */
  VoteTally(VoterSet voters, boolean isGenesis, Supplier<List<Set<Integer>>> possibleWitnessSets) {
    this.possibleWitnessSets = possibleWitnessSets;
    this.voters = voters;
    this.isGenesis = isGenesis;
  }

  void addGrant(int voterId, DiskTrust trust) {
    if (voters.containsVoter(voterId)) {
      grants.put(voterId, trust);
    }
  }

  void addWitness(int observerId, boolean hasLostData) {
    reportingObserverIds.add(observerId);
    if (!hasLostData) {
      supportingObserverIds.add(observerId);
    }
  }

  /** Forgets the reports, but no veto. */
  void clearWitnesses() {
    reportingObserverIds.clear();
    supportingObserverIds.clear();
  }

  /** Records that an observer holds a committed entry that the candidate lacks. */
  void addVeto() {
    isVetoed = true;
  }

  boolean hasGrant(int voterId) {
    return grants.containsKey(voterId);
  }

  boolean hasMajority() {
    return grants.size() >= voters.getMajoritySize();
  }

  /**
   * Returns the rule that the support meets, or null.
   *
   * @param witnessIds the witnesses of the committed log
   */
  @Nullable Rule findSatisfiedRule(Set<Integer> witnessIds, Wait wait) {
    boolean isUnanimous = grants.size() == voters.getSize();
    if (isGenesis) {
      return isUnanimous ? Rule.GENESIS : null;
    }
    if (countGrants(DiskTrust.VERIFIED) >= voters.getMajoritySize()
        || (isUnanimous && voters.getSize() == 1)) {
      return Rule.VERIFIED_MAJORITY;
    }
    if (isVetoed || !hasMajority()) {
      return null;
    }
    boolean isSupermajority = grants.size() >= getSupermajoritySize();
    if (wait == Wait.NONE) {

      return isSupermajority && isUnanimous && hasHeardEveryWitness(witnessIds)
          ? Rule.SUPERMAJORITY
          : null;
    }
    boolean hasWaitedForConnections = wait == Wait.FOR_CONNECTIONS;
    if (isSupermajority) {
      return hasWaitedForConnections || hasAllWitnessesButOne(witnessIds)
          ? Rule.SUPERMAJORITY
          : null;
    }
    if (isUnanimous) {
      // No further voter can arrive, so waiting for every broker could last for ever.
      boolean hasMostWitnesses =
          reportingObserverIds.containsAll(witnessIds)
              || countWitnesses(witnessIds) > witnessIds.size() / 2;
      return hasAllWitnessesButOne(witnessIds) || (hasWaitedForConnections && hasMostWitnesses)
          ? Rule.WITNESSED_MAJORITY
          : null;
    }
    return hasWitnessedMajority() ? Rule.WITNESSED_MAJORITY : null;
  }

  /** If the majority is known to have forgotten entries, an absent voter may hold the last copy. */
  boolean hasWitnessedMajority() {
    List<Set<Integer>> witnessSets = possibleWitnessSets.get();
    return !isVetoed
        && grants.size() - countGrants(DiskTrust.LOST_DATA) >= voters.getMajoritySize()
        && !witnessSets.isEmpty()
        && witnessSets.stream().allMatch(ids -> !ids.isEmpty() && hasAllWitnessesButOne(ids));
  }

  boolean hasHeardEveryWitness(Set<Integer> witnessIds) {
    return !witnessIds.isEmpty() && supportingObserverIds.containsAll(witnessIds);
  }

  /**
   * Returns how many voters in any state must store an entry for it to commit, until the winner has
   * verified a majority. It is the number that {@code rule} needed, so that the same disk faults
   * are tolerated.
   */
  int getRecoveryQuorumSize(Rule rule) {
    return switch (rule) {
      case GENESIS, WITNESSED_MAJORITY -> voters.getMajoritySize();
      case SUPERMAJORITY -> getSupermajoritySize();
      case VERIFIED_MAJORITY -> voters.getSize() == 1 ? 1 : Leadership.NO_RECOVERY_QUORUM;
    };
  }

  private int getSupermajoritySize() {
    return voters.getMajoritySize() + Math.max(1, countGrants(DiskTrust.LOST_DATA));
  }

  /** Returns whether the reports form a majority that includes one of any two witnesses. */
  private boolean hasAllWitnessesButOne(Set<Integer> witnessIds) {
    if (witnessIds.isEmpty()) {
      return !supportingObserverIds.isEmpty();
    }
    return countWitnesses(witnessIds) >= Math.max(witnessIds.size() - 1, witnessIds.size() / 2 + 1);
  }

  private long countWitnesses(Set<Integer> witnessIds) {
    return witnessIds.stream().filter(supportingObserverIds::contains).count();
  }

  private int countGrants(DiskTrust trust) {
    return Collections.frequency(grants.values(), trust);
  }

  @Override
  public String toString() {
    return "votes=%s, witnessCount=%s, isVetoed=%s"
        .formatted(grants, supportingObserverIds.size(), isVetoed);
  }
}
