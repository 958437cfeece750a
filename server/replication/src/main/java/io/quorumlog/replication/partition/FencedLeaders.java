package io.quorumlog.replication.partition;

import io.quorumlog.replication.ReplicationEnvironment;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends leaderships that the image still shows, but that a peer knows to have ended. */
public final class FencedLeaders {
  private static final Logger LOG = LoggerFactory.getLogger(FencedLeaders.class);

  private FencedLeaders() {}

  /**
   * A fenced broker leads nothing, so each epoch in which the image names this broker has ended.
   * Followers that were cut off together with it would never report that.
   */
  public static void deposeLeaders(
      ReplicationEnvironment environment, Collection<PartitionReplica> replicas) {
    int leaderCount = 0;
    for (PartitionReplica replica : replicas) {
      leaderCount += deposeLeader(replica) ? 1 : 0;
    }
    if (leaderCount > 0) {
      LOG.info("A peer reports that this broker is fenced: ended {} leaderships", leaderCount);
      environment.runtime().countEvent("replication.fencing_reported");
    }
  }

  /** Ends the epoch of the image if {@code replica} leads in it, and returns whether it did. */
  public static boolean deposeLeader(PartitionReplica replica) {
    boolean isLeader = replica.isLeader() || replica.isUnconfirmedLeader();
    if (isLeader) {
      replica.observeLeaderEpoch(replica.getLeaderEpoch() + 1);
    }
    return isLeader;
  }
}
