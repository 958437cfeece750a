package io.quorumlog.raft.voter;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;

/** The timeouts of a voter, most of them derived from the election timeout. */
record VoterTiming(
    long electionTimeoutNanos,
    long recoveryWaitNanos,
    long witnessConnectWaitNanos,
    long diskStallTimeoutNanos) {
  /** Two writes to equally overloaded disks are expected to differ by up to this factor. */
  static final int WRITE_TIME_SPREAD = 5;

  static VoterTiming fromSettings(Settings settings) {
    return new VoterTiming(
        settings.get(RaftSettings.ELECTION_TIMEOUT).toNanos(),
        settings.get(RaftSettings.RECOVERY_WAIT).toNanos(),
        settings.get(RaftSettings.WITNESS_CONNECT_WAIT).toNanos(),
        settings.get(RaftSettings.DISK_STALL_TIMEOUT).toNanos());
  }

  long getTickNanos() {
    return electionTimeoutNanos / 30;
  }

  long getHeartbeatIntervalNanos() {
    return electionTimeoutNanos / 10;
  }

  /** Returns the delay between the candidacies of neighbors in the ring of voters. */
  long getStaggerNanos() {
    return electionTimeoutNanos / 10;
  }
}
