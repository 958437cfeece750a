package io.quorumlog.simulation;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.Optional;

/** The state that a cluster must reach by itself once the faults have ended. */
final class Convergence {
  private Convergence() {}

  /** Describes the first way in which {@code cluster} has not converged. */
  static Optional<String> findUnmetCondition(SimulatedCluster cluster) {
    ClusterImage image = cluster.getImage();
    if (cluster.getControllers().stream().filter(ClusterNode::isActiveController).count() != 1) {
      return Optional.of("there is not exactly one active controller");
    }
    for (ClusterNode node : cluster.getNodes()) {
      if (!node.getMachine().isRunning()) {
        return Optional.of(node + " is not running");
      }
    }
    for (ClusterNode broker : cluster.getBrokers()) {
      BrokerRegistration registration = image.getBroker(broker.getId());
      if (registration == null || registration.state() != BrokerRegistration.State.ACTIVE) {
        return Optional.of(broker + " is not active: " + registration);
      }
      BrokerNode process = broker.findBrokerNode();
      if (process == null || process.getBrokerEpoch() != registration.brokerEpoch()) {
        return Optional.of(broker + " has restarted since its registration: " + registration);
      }
    }
    if (image.getTopic(TopicImage.OFFSETS_TOPIC_NAME) == null) {
      return Optional.of("the offsets topic does not exist");
    }
    for (TopicImage topic : image.getTopics()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        PartitionState state = topic.getPartition(index);
        if (state.leaderId() == PartitionState.NO_LEADER
            || state.reassignment() != null
            || Integer.bitCount(state.isrMask()) < state.replicas().length) {
          return Optional.of(
              "%s-%d is not fully replicated: %s".formatted(topic.getName(), index, state));
        }
      }
    }
    for (ClusterNode node : cluster.getNodes()) {
      if (node.getImage().getEndOffset() != image.getEndOffset()) {
        return Optional.of(
            "%s has metadata endOffset=%d, expected %d"
                .formatted(node, node.getImage().getEndOffset(), image.getEndOffset()));
      }
    }
    return Optional.empty();
  }
}
