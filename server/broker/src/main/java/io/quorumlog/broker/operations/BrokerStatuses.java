package io.quorumlog.broker.operations;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.BrokerStatus;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Computes a {@link BrokerStatus}, in time proportional to the broker's replicas. */
final class BrokerStatuses {
  private BrokerStatuses() {}

  /** {@code report} is null if the broker has not answered. */
  static BrokerStatus computeStatus(
      ClusterImage image, BrokerRegistration broker, @Nullable HealthReport report) {
    int brokerId = broker.brokerId();
    Set<Integer> peerIds = new TreeSet<>();
    int laggingPartitionCount = 0;
    int missingLeadershipCount = 0;
    int unreplicatedPartitionCount = 0;
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
      PartitionState partition = topic.getPartition(partitionId.partitionIndex());
      if (topic.getConfig().getEffectiveMinIsr(partition) >= partition.getOriginalReplicaCount()) {
        unreplicatedPartitionCount++;
      }
      peerIds.addAll(IntList.of(partition.replicas()));
      if (!partition.isInSync(brokerId)) {
        if (IntList.of(partition.getOriginalReplicas()).contains(brokerId)) {
          laggingPartitionCount++;
        }
      } else if (partition.replicas()[0] == brokerId && partition.leaderId() != brokerId) {
        missingLeadershipCount++;
      }
    }
    peerIds.remove(brokerId);
    return new BrokerStatus(
        brokerId,
        broker.state() == BrokerRegistration.State.ACTIVE,
        broker.rack(),
        image.getBrokerConfigs().getValue(brokerId, BrokerConfigs.CELL),
        List.copyOf(peerIds),
        laggingPartitionCount,
        missingLeadershipCount,
        unreplicatedPartitionCount,
        image.getFullBrokerIds().contains(brokerId),
        report != null && report.refusesReplicatedBatches(),
        report == null ? CatchUpProgress.NONE : report.catchUp());
  }
}
