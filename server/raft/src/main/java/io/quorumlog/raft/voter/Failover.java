package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.ActiveClock;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What one voter remembers of the elections since it last heard from an established leader. Any of
 * them may fail because of a voter that fails meanwhile, and together they must take less than a
 * second. So an election that makes no progress is abandoned early, and the next one repeats
 * neither its waits nor its dependencies.
 */
final class Failover {
  /**
   * Later epochs get the whole election timeout, so that elections also succeed on slow disks and
   * networks.
   */
  private static final int MAX_SHORT_EPOCH_COUNT = 3;

  private final ActiveClock clock;
  private final VoterTiming timing;
  private final JitterDetector jitter;
  private final Set<Integer> preferredVoterIds = new TreeSet<>();
  private final Map<Integer, Long> preVoteRoundIds = new TreeMap<>();
  private long startNanos;
  private int epochCount;
  private boolean isVetoed;

  /** Added to each wait for another node's write. It is 0 unless this voter's own vote was slow. */
  private long writeAllowanceNanos;

  /** Since when a pre-vote would succeed if absent voters and brokers stayed absent, or 0. */
  private long waitStartNanos;

  Failover(ActiveClock clock, VoterTiming timing) {
    this.clock = clock;
    this.timing = timing;
    jitter = new JitterDetector(clock, timing);
    startNanos = clock.getNanos();
  }

  /** Ends the failover. The next one starts from this time. */
  void recordEstablishedLeader() {
    startNanos = clock.getNanos();
    epochCount = 0;
    waitStartNanos = 0;
    isVetoed = false;
    writeAllowanceNanos = 0;
    preferredVoterIds.clear();
  }

  void recordNewEpoch() {
    epochCount++;
    jitter.clearArrivals();
  }

  /** See {@link JitterDetector#recordArrival}. */
  void recordHeartbeat(long previousNanos) {
    jitter.recordArrival(previousNanos);
  }

  /** Records that this voter has stored a vote that it cast at {@code voteNanos}. */
  void recordVoteSync(long voteNanos) {
    long excessNanos = clock.getNanos() - voteNanos - timing.electionTimeoutNanos() / 2;
    if (hasEnteredEpoch()) {
      writeAllowanceNanos = VoterTiming.WRITE_TIME_SPREAD * Math.max(0, excessNanos);
    }
  }

  /** Returns how long the votes for the current epoch's candidate may take. */
  long getVoteTimeoutNanos() {
    return getSilenceTimeoutNanos() + writeAllowanceNanos;
  }

  boolean hasEnteredEpoch() {
    return epochCount > 0;
  }

  /** Returns whether the current epoch has no established leader yet and is abandoned early. */
  boolean usesShortTimeouts() {
    return epochCount > 0 && epochCount <= MAX_SHORT_EPOCH_COUNT;
  }

  /** Returns how long the current epoch's leader or candidate may be silent, or hear no quorum. */
  long getSilenceTimeoutNanos() {
    if (usesShortTimeouts()) {
      return timing.electionTimeoutNanos() / 2;
    }
    return jitter.isJitterHigh()
        ? timing.electionTimeoutNanos() * 4 / 3
        : timing.electionTimeoutNanos();
  }

  /**
   * Returns how long a vote or a commit that has a majority waits for a further voter that it
   * needs.
   */
  long getStragglerTimeoutNanos() {
    return getReservationTimeoutNanos() + writeAllowanceNanos;
  }

  /**
   * Returns how long a candidate waits for witnesses that it can do without. It has no allowance
   * for slow writes, which only the next vote could lower again.
   */
  long getReservationTimeoutNanos() {
    return timing.electionTimeoutNanos() / (usesShortTimeouts() ? 5 : 1);
  }

  /** Returns whether no candidacy with a majority has yielded to {@code voterId} yet. */
  boolean addPreferredVoter(int voterId) {
    return preferredVoterIds.add(voterId);
  }

  /**
   * Returns whether this is the first request of that round. A voter that hears no answer repeats
   * its request.
   */
  boolean addPreVoteRound(int voterId, long roundId) {
    return !Objects.equals(preVoteRoundIds.put(voterId, roundId), roundId);
  }

  /** From now on each candidacy waits in full, so that the same broker can veto it too. */
  void recordVeto() {
    isVetoed = true;
  }

  /** Starts the wait for absent voters and brokers, unless a recent candidacy has. */
  void startWait() {
    if (isVetoed
        || waitStartNanos == 0
        || clock.getNanos() - waitStartNanos > 3 * timing.recoveryWaitNanos()) {
      waitStartNanos = clock.getNanos();
    }
  }

  /**
   * Returns whether absent voters and brokers have had time to answer. If every witness has
   * answered, the voters get half that time, counted from the loss of the leader.
   */
  boolean isWaitComplete(boolean hasHeardEveryWitness) {
    long nowNanos = clock.getNanos();
    long waitNanos = timing.recoveryWaitNanos();
    return nowNanos - waitStartNanos >= waitNanos
        || (hasHeardEveryWitness && !isVetoed && nowNanos - startNanos >= waitNanos / 2);
  }
}
