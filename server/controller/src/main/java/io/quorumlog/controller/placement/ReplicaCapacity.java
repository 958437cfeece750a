package io.quorumlog.controller.placement;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/** The replicas that each broker's heap allows beside the metadata, for one batch of moves. */
public final class ReplicaCapacity {
  private final ClusterImage image;
  private final Map<Integer, Long> heapBytesByBrokerId;
  private final long metadataBytes;
  private final Map<Integer, Integer> availableCountsByBrokerId = new HashMap<>();

  /** A broker that is missing from {@code heapBytesByBrokerId} has no limit. */
  public ReplicaCapacity(ClusterImage image, Map<Integer, Long> heapBytesByBrokerId) {
    this.image = image;
    this.heapBytesByBrokerId = heapBytesByBrokerId;
    metadataBytes = MetadataFootprint.estimateImage(image);
  }

  public int getMaxCount(int brokerId) {
    return MemoryBudget.computeMaxReplicaCount(
        heapBytesByBrokerId.getOrDefault(brokerId, Long.MAX_VALUE), metadataBytes);
  }

  /** A replica that is being moved away counts until its move has completed. */
  public int getAvailableCount(int brokerId) {
    return availableCountsByBrokerId.computeIfAbsent(
        brokerId, _ -> getMaxCount(brokerId) - image.listPartitionsOfBroker(brokerId).size());
  }

  public void reserveReplicas(int[] receiverIds) {
    for (int brokerId : receiverIds) {
      availableCountsByBrokerId.put(brokerId, getAvailableCount(brokerId) - 1);
    }
  }
}
