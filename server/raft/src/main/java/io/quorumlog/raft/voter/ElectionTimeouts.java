package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.election.VoterTiming;

/**
 * How long a leader or candidate may be silent. A failover can need several epochs, because a voter
 * can fail during each, and together they must take less than a second. So its first epochs have
 * short timeouts.
 */
final class ElectionTimeouts {
  /**
   * Later epochs get the whole election timeout, so that elections also succeed on slow disks and
   * networks.
   */
  private static final int MAX_SHORT_EPOCH_COUNT = 3;

  private final ActiveClock clock;
  private final VoterTiming timing;
  private final JitterDetector jitter;

  /** The epochs that this voter has entered since a leader last committed in its own. */
  private int epochCount;

  /** By how much the sync of this voter's last vote exceeded the short timeout, or 0. */
  private long voteExcessNanos;

  /**
   * Added to each wait for another node's write. It is 0 unless this voter's last two votes were
   * both slow: after a single stall, a long wait would only delay the next attempt.
   */
  private long writeAllowanceNanos;

  ElectionTimeouts(ActiveClock clock, VoterTiming timing) {
    this.clock = clock;
    this.timing = timing;
    jitter = new JitterDetector(clock, timing);
  }

  /** Ends the failover. */
  void recordEstablishedLeader() {
    epochCount = 0;
    voteExcessNanos = 0;
    writeAllowanceNanos = 0;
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
    long excessNanos = Math.max(0, clock.getNanos() - voteNanos - timing.getShortTimeoutNanos());
    if (epochCount > 0) {
      writeAllowanceNanos = VoterTiming.WRITE_TIME_SPREAD * Math.min(excessNanos, voteExcessNanos);
      voteExcessNanos = excessNanos;
    }
  }

  /** Returns how long the votes for the current epoch's candidate may take. */
  long getVoteTimeoutNanos() {
    return getSilenceTimeoutNanos() + writeAllowanceNanos;
  }

  /** Returns how long the current epoch's leader may be silent, or get no majority's response. */
  long getSilenceTimeoutNanos() {
    if (epochCount > 0 && epochCount <= MAX_SHORT_EPOCH_COUNT) {
      return timing.getShortTimeoutNanos();
    }
    return timing.electionTimeoutNanos() + jitter.getAllowanceNanos();
  }
}
