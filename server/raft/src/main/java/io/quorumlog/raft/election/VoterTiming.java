package io.quorumlog.raft.election;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;

/** The timeouts of a voter, most of them derived from the election timeout. */
public record VoterTiming(
    long electionTimeoutNanos,
    long recoveryWaitNanos,
    long witnessConnectWaitNanos,
    long diskStallTimeoutNanos) {
  /** Two writes to equally overloaded disks are expected to differ by up to this factor. */
  public static final int WRITE_TIME_SPREAD = 5;

  public static VoterTiming fromSettings(Settings settings) {
    return new VoterTiming(
        settings.get(RaftSettings.ELECTION_TIMEOUT).toNanos(),
        settings.get(RaftSettings.RECOVERY_WAIT).toNanos(),
        settings.get(RaftSettings.WITNESS_CONNECT_WAIT).toNanos(),
        settings.get(RaftSettings.DISK_STALL_TIMEOUT).toNanos());
  }

  public long getTickNanos() {
    return electionTimeoutNanos / 30;
  }

  public long getHeartbeatIntervalNanos() {
    return electionTimeoutNanos / 10;
  }

  /** Returns how long the first attempts of a failover may make no progress. */
  public long getShortTimeoutNanos() {
    return electionTimeoutNanos / 2;
  }

  /** Returns after how long, three heartbeats, a follower no longer counts as responsive. */
  public long getResponseTimeoutNanos() {
    return 3 * getHeartbeatIntervalNanos();
  }

  /** Returns how long a connection or a witness may be silent before it counts as lost. */
  public long getConnectionTimeoutNanos() {
    return 2 * electionTimeoutNanos;
  }

  /** Returns the delay between the candidacies of neighbors in the ring of voters. */
  public long getStaggerNanos() {
    return electionTimeoutNanos / 10;
  }
}
