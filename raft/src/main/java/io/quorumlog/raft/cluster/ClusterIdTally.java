package io.quorumlog.raft.cluster;

import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cluster ids that connected voters report. Only a majority speaks for the cluster, so one
 * misplaced controller cannot halt a healthy node.
 */
public final class ClusterIdTally {
  private final VoterSet voters;
  private final Map<Integer, UUID> clusterIds = new TreeMap<>();

  public ClusterIdTally(VoterSet voters) {
    this.voters = voters;
  }

  /** Records the report of {@code voterId}; null withdraws it. */
  public void recordClusterId(int voterId, @Nullable UUID clusterId) {
    if (clusterId == null) {
      clusterIds.remove(voterId);
    } else {
      clusterIds.put(voterId, clusterId);
    }
  }

  public boolean hasReported(int voterId, @Nullable UUID clusterId) {
    return clusterId != null && clusterId.equals(clusterIds.get(voterId));
  }

  public @Nullable UUID findMajorityClusterId() {
    for (UUID clusterId : clusterIds.values()) {
      if (Collections.frequency(clusterIds.values(), clusterId) >= voters.getMajoritySize()) {
        return clusterId;
      }
    }
    return null;
  }

  /**
   * Checks the id that is pinned in {@code disk}.
   *
   * @throws StartupException if a majority of voters belongs to another cluster
   */
  public void checkPinnedClusterId(UUID pinnedId, Disk disk) {
    UUID majorityId = findMajorityClusterId();
    if (majorityId != null && !majorityId.equals(pinnedId)) {
      throw new StartupException(
          "data directory %s belongs to cluster id %s, but the controllers in controller.quorum.voters belong to cluster id %s"
              .formatted(disk.getPath(), pinnedId, majorityId));
    }
  }
}
