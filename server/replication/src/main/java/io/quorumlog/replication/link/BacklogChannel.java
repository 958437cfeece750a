package io.quorumlog.replication.link;

/** The connections that carry backlogs beside a {@link PeerLink}, and end with it. */
public interface BacklogChannel {
  long getUnackedBytes();

  /** Called after each sync of the local WAL. */
  void handleSync();

  /** Called by each run of the monitor. */
  void checkTimeouts();

  void close();
}
