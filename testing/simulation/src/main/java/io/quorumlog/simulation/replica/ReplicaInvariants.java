package io.quorumlog.simulation.replica;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks after every event that the faults which could follow would lose no committed record, so a
 * run fails without those faults having to occur.
 *
 * <ul>
 *   <li>All replicas agree below their high watermarks.
 *   <li>Each replica that the latest committed metadata lets a controller elect without a
 *       comparison, the leader included, has synced every committed record.
 *   <li>No ISR member is fenced, because nothing would remove it or replace it as the leader.
 *   <li>A reassignment that ends by removing an in-sync replica leaves the min ISR.
 * </ul>
 */
public final class ReplicaInvariants {
  private final Map<PartitionId, CommittedLog> committedLogs = new HashMap<>();
  private final Map<Long, BrokerObserver> observersByBrokerEpoch = new HashMap<>();
  private final Set<PartitionId> changedPartitions = new LinkedHashSet<>();
  private ClusterImage image = ClusterImages.createEmpty();
  private ClusterImage previousImage = image;

  private ReplicaInvariants() {}

  /** Checks {@code cluster} from now on. Its faults must stay within the fault model. */
  public static void install(SimulatedCluster cluster) {
    var invariants = new ReplicaInvariants();
    cluster.getNodes().forEach(invariants::checkNode);
    cluster.addNodeCheck(invariants::checkNode);
  }

  private void checkNode(ClusterNode node) {
    if (node.getImage().getEndOffset() > image.getEndOffset()) {
      previousImage = image;
      image = node.getImage();
      image
          .getBrokers()
          .forEach(
              broker -> changedPartitions.addAll(image.listPartitionsOfBroker(broker.brokerId())));
    }
    BrokerNode broker = node.findBrokerNode();
    if (broker != null && broker.getBrokerEpoch() != ControllerSession.UNREGISTERED) {
      observeBroker(node.getId(), broker);
    }
    if (!changedPartitions.isEmpty()) {
      changedPartitions.forEach(this::checkPartition);
      changedPartitions.clear();
    }
  }

  private void observeBroker(int brokerId, BrokerNode broker) {
    BrokerObserver observer = observersByBrokerEpoch.get(broker.getBrokerEpoch());
    if (observer == null || !observer.isObserving(broker)) {
      observer = new BrokerObserver(brokerId, broker, this::getCommittedLog);
      observersByBrokerEpoch.put(broker.getBrokerEpoch(), observer);
    }
    observer.observeEvent(changedPartitions);
  }

  private void checkPartition(PartitionId partitionId) {
    PartitionState state = image.getPartition(partitionId);
    if (state == null) {
      return;
    }
    checkReassignmentEnd(partitionId, state);
    for (int[] replicas : List.of(state.getOriginalReplicas(), state.getTargetReplicas())) {
      if (BrokerIds.countNodes(Arrays.stream(replicas).boxed().toList()) < replicas.length) {
        throw new AssertionError(
            "ReplicaInvariants: %s has two replicas on one node: %s"
                .formatted(getCommittedLog(partitionId), state));
      }
    }
    int electableMask = state.isrMask() | (state.elrMask() & ~state.unverifiedMask());
    for (int brokerId : state.selectReplicas(electableMask)) {
      String defect =
          findDefect(Objects.requireNonNull(image.getBroker(brokerId)), partitionId, state);
      if (defect != null) {
        throw new AssertionError(
            "ReplicaInvariants: broker %d %s, but is electable for %s with %s"
                .formatted(brokerId, defect, getCommittedLog(partitionId), state));
      }
    }
  }

  /** Only the change of a single entry is checked, because a later one may shrink the ISR. */
  private void checkReassignmentEnd(PartitionId partitionId, PartitionState state) {
    if (image.getEndOffset() != previousImage.getEndOffset() + 1 || state.reassignment() != null) {
      return;
    }
    PartitionState previous = previousImage.getPartition(partitionId);
    if (previous == null || (previous.isrMask() & ~previous.computeMask(state.replicas())) == 0) {
      return;
    }
    int minIsr =
        Objects.requireNonNull(image.getTopic(partitionId.topicId()))
            .getConfig()
            .minInSyncReplicas();
    if (Integer.bitCount(state.isrMask()) < Math.min(minIsr, state.replicas().length)) {
      throw new AssertionError(
          "ReplicaInvariants: %s has lost an in-sync replica and is below minIsr=%d: from %s to %s"
              .formatted(getCommittedLog(partitionId), minIsr, previous, state));
    }
  }

  private @Nullable String findDefect(
      BrokerRegistration broker, PartitionId partitionId, PartitionState state) {
    if (broker.state() == BrokerRegistration.State.FENCED && state.isInSync(broker.brokerId())) {
      return "is fenced";
    }
    BrokerObserver observer = observersByBrokerEpoch.get(broker.brokerEpoch());
    ReplicaObserver replica = observer == null ? null : observer.findReplica(partitionId);
    return replica == null ? null : replica.findDefect(state.isInSync(broker.brokerId()));
  }

  private CommittedLog getCommittedLog(PartitionId partitionId) {
    return committedLogs.computeIfAbsent(
        partitionId,
        _ -> {
          TopicImage topic = image.getTopic(partitionId.topicId());
          return new CommittedLog(
              (topic == null ? partitionId.topicId() : topic.getName())
                  + "-"
                  + partitionId.partitionIndex());
        });
  }
}
