package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.List;
import java.util.UUID;

/**
 * The difference between two images. After a snapshot load it is found by comparing them.
 *
 * @param changedBrokerIds brokers whose registrations differ in more than the WAL position
 * @param changedPartitions created or changed partitions that exist in {@code image}, each once.
 *     The images of {@link ClusterImages#createEmptyForBroker} list only those with a replica on
 *     that broker, before or after the change
 * @param reconfiguredTopicIds topics in both images whose configuration differs
 * @param deletedTopicIds topics of {@code previousImage} that {@code image} lacks
 */
public record MetadataDelta(
    ClusterImage previousImage,
    ClusterImage image,
    List<Integer> changedBrokerIds,
    List<PartitionId> changedPartitions,
    List<UUID> reconfiguredTopicIds,
    List<UUID> deletedTopicIds) {
  /** Returns whether an active broker was fenced or removed, or began to shut down. */
  public boolean deactivatesBroker() {
    for (int brokerId : changedBrokerIds) {
      BrokerRegistration previous = previousImage.getBroker(brokerId);
      BrokerRegistration current = image.getBroker(brokerId);
      if (previous != null
          && previous.state() == BrokerRegistration.State.ACTIVE
          && (current == null || current.state() != BrokerRegistration.State.ACTIVE)) {
        return true;
      }
    }
    return false;
  }
}
