package io.quorumlog.replication.partition;

import io.quorumlog.replication.ReplicationEnvironment;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the leaderships of a broker that has learned of its fencing ahead of its image. */
public final class FencedLeaders {
  private static final Logger LOG = LoggerFactory.getLogger(FencedLeaders.class);

  private FencedLeaders() {}

  /**
   * A fenced broker leads nothing, so each epoch in which the image names this broker has ended.
   * Followers that were cut off together with it would never report that.
   */
  public static void deposeLeaders(
      ReplicationEnvironment environment, Collection<PartitionReplica> replicas) {
    List<PartitionReplica> leaders =
        replicas.stream()
            .filter(replica -> replica.isLeader() || replica.isUnconfirmedLeader())
            .toList();
    if (!leaders.isEmpty()) {
      LOG.info("A peer reports that this broker is fenced: ending {} leaderships", leaders.size());
      environment.runtime().countEvent("replication.fencing_reported");
      leaders.forEach(replica -> replica.observeLeaderEpoch(replica.getLeaderEpoch() + 1));
    }
  }
}
