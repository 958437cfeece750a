package io.quorumlog.simulation.run.fault;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.run.plan.RunPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose synced data a fault may destroy, so that a run stays within what the system claims
 * to survive.
 *
 * <p>Any number of brokers may be wiped or rolled back at once, by any amount, as long as each
 * partition keeps an intact replica in its ISR or, without a leader, in its ELR. Controllers lose
 * their data one at a time, each after the previous one has been verified again, and none is rolled
 * back together with a broker. Corruption can stay unnoticed, so a run that corrupts a broker or a
 * controller destroys the data of no other one.
 */
final class DiskFaultBudget {
  private final SimulatedCluster cluster;
  private final List<ClusterNode> corruptibleNodes = new ArrayList<>();
  private final SentProposals sentProposals;
  private final boolean corruptsBroker;
  private final boolean corruptsController;

  /** The brokers that have lost data, with the broker epoch that they had then. */
  private final Map<Integer, Long> damagedBrokerEpochs = new TreeMap<>();

  /** The partitions that had no intact candidate when their creation committed. */
  private final Set<TopicPartition> partitionsCreatedWithoutData = new LinkedHashSet<>();

  private ClusterImage inspectedImage;

  /** The brokers that have not caught up with the metadata since a rollback. */
  private final Map<Integer, Long> rolledBackBrokerEpochs = new TreeMap<>();

  private @Nullable SimulatedMachine damagedController;
  private boolean isControllerRolledBack;

  DiskFaultBudget(SimulatedCluster cluster, RunPlan plan, RandomGenerator random) {
    this.cluster = cluster;
    this.sentProposals = new SentProposals(cluster);
    this.corruptsBroker = plan.corruptsBroker();
    this.corruptsController = random.nextBoolean();
    if (corruptsBroker) {
      corruptibleNodes.add(cluster.getBrokers().get(random.nextInt(plan.brokerCount())));
    }
    if (corruptsController) {
      corruptibleNodes.add(
          cluster.getControllers().get(random.nextInt(cluster.getControllers().size())));
    }
    Simulator simulator = cluster.getSimulator();
    this.inspectedImage = cluster.getImage();
    simulator.addInvariantCheck(this::inspectNewPartitions);
    simulator.addEventListener(
        eventName -> {
          if (eventName.equals("raft.voter_verified")
              && Objects.equals(simulator.getCurrentMachine(), damagedController)) {
            damagedController = null;
            isControllerRolledBack = false;
          }
        });
  }

  Set<TopicPartition> getPartitionsCreatedWithoutData() {
    return partitionsCreatedWithoutData;
  }

  boolean mayCorrupt(ClusterNode node) {
    return corruptibleNodes.contains(node);
  }

  boolean mayLoseData(ClusterNode node) {
    if (cluster.getControllers().contains(node)) {
      return corruptsController
          ? mayCorrupt(node)
          : damagedController == null || damagedController.equals(node.getMachine());
    }
    if (corruptsBroker) {
      return mayCorrupt(node);
    }
    ClusterImage image = findLatestImage();
    damagedBrokerEpochs
        .entrySet()
        .removeIf(entry -> isRepaired(image, entry.getKey(), entry.getValue()));
    return image.listPartitionsOfBroker(node.getId()).stream()
        .allMatch(partitionId -> hasIntactReplica(image, partitionId, node.getId()));
  }

  /**
   * A rolled-back broker still counts as a witness, and could hide an entry that a rolled-back
   * controller has lost.
   */
  boolean mayRollBack(ClusterNode node) {
    if (!cluster.getControllers().contains(node)) {
      return mayLoseData(node) && !isControllerRolledBack;
    }
    ClusterImage image = findLatestImage();
    rolledBackBrokerEpochs
        .entrySet()
        .removeIf(
            entry ->
                getBrokerEpoch(image, entry.getKey()) > entry.getValue()
                    && !cluster.isFenced(entry.getKey()));
    return mayLoseData(node) && rolledBackBrokerEpochs.isEmpty();
  }

  void recordRollback(ClusterNode node) {
    recordDataLoss(node);
    if (cluster.getControllers().contains(node)) {
      isControllerRolledBack = true;
    } else {
      rolledBackBrokerEpochs.put(node.getId(), getBrokerEpoch(findLatestImage(), node.getId()));
    }
  }

  void recordDataLoss(ClusterNode node) {
    if (cluster.getControllers().contains(node)) {
      damagedController = node.getMachine();
    } else {
      damagedBrokerEpochs.put(node.getId(), getBrokerEpoch(findLatestImage(), node.getId()));
      if (damagedBrokerEpochs.size() > 1 && !corruptsBroker) {
        cluster.getSimulator().countEvent("fault.several_brokers_without_data");
      }
    }
  }

  /** A fault cannot spare the replicas of a partition whose creation has not committed yet. */
  private void inspectNewPartitions() {
    ClusterImage previous = inspectedImage;
    inspectedImage = cluster.getImage();
    if (inspectedImage.getEndOffset() == previous.getEndOffset()) {
      return;
    }
    for (TopicImage topic : inspectedImage.getTopics()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        PartitionId partitionId = new PartitionId(topic.getId(), index);
        if (previous.getPartition(partitionId) == null
            && !hasIntactReplica(inspectedImage, partitionId, PartitionState.NO_LEADER)) {
          partitionsCreatedWithoutData.add(new TopicPartition(topic.getName(), index));
        }
      }
    }
  }

  private boolean hasIntactReplica(ClusterImage image, PartitionId partitionId, int excludedId) {
    return Arrays.stream(listCompleteReplicas(image, partitionId))
        .anyMatch(brokerId -> brokerId != excludedId && !damagedBrokerEpochs.containsKey(brokerId));
  }

  /** A broker may apply an entry before any controller does. */
  private ClusterImage findLatestImage() {
    return Stream.concat(
            Stream.of(cluster.getImage()), cluster.getNodes().stream().map(ClusterNode::getImage))
        .max(Comparator.comparingLong(ClusterImage::getEndOffset))
        .orElseThrow();
  }

  /**
   * A replica whose removal from the ISR or release from the ELR may be under way does not count.
   */
  private int[] listCompleteReplicas(ClusterImage image, PartitionId partitionId) {
    PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
    return state.selectReplicas(
        state.leaderId() == PartitionState.NO_LEADER
            ? state.elrMask()
            : sentProposals.getRetainedMask(image, partitionId, state) & getUnremovedMask(state));
  }

  /** Once all added replicas are in sync, the removal of the others may be under way. */
  private static int getUnremovedMask(PartitionState state) {
    int targetMask = state.computeMask(state.getTargetReplicas());
    return (targetMask & state.getAddedMask() & ~state.isrMask()) == 0 ? targetMask : -1;
  }

  private static boolean isRepaired(ClusterImage image, int brokerId, long damagedBrokerEpoch) {
    return getBrokerEpoch(image, brokerId) > damagedBrokerEpoch
        && listPartitions(image, brokerId).allMatch(state -> state.isInSync(brokerId));
  }

  private static long getBrokerEpoch(ClusterImage image, int brokerId) {
    return Objects.requireNonNull(image.getBroker(brokerId)).brokerEpoch();
  }

  private static Stream<PartitionState> listPartitions(ClusterImage image, int brokerId) {
    return image.getTopics().stream()
        .flatMap(
            topic -> IntStream.range(0, topic.getPartitionCount()).mapToObj(topic::getPartition))
        .filter(state -> state.getReplicaBit(brokerId) != 0);
  }
}
