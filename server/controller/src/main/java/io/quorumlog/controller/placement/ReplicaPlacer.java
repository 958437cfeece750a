package io.quorumlog.controller.placement;

import io.quorumlog.controller.placement.Copysets.LedCopyset;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/**
 * Places new partitions. Each of a topic's few leaders takes a contiguous range of its partitions,
 * so that a consumer with a range needs few connections. Each partition takes the least loaded
 * copyset of its leader, so that a failed leader's partitions spread over its cell.
 *
 * <p>The load counters follow this controller's own decisions, so a request costs O(brokers + new
 * partitions). A takeover copies those of the committed image, and they are recounted if the
 * image's partition count differs. They steer balance only: every placement is valid whatever they
 * hold.
 */
public final class ReplicaPlacer {
  private final PlacementConfig config;
  private final AffinityHints hints = new AffinityHints();
  private final Int2IntOpenHashMap cellsByBrokerId = new Int2IntOpenHashMap();
  private PlacementLoad load = new PlacementLoad();
  private List<BrokerLocation> registeredBrokers = List.of();

  /** The registered brokers that are not cordoned. */
  private List<BrokerLocation> brokers = List.of();

  private Set<Integer> silentBrokerIds = Set.of();
  private int nodeCount;
  private boolean isLoadReplaced;
  private Copysets copysets;
  private LeaderChooser leaders;

  public ReplicaPlacer(PlacementConfig config) {
    this.config = config;
    cellsByBrokerId.defaultReturnValue(BrokerConfigs.NO_CELL);
    copysets = new Copysets(brokers, config.peerCount(), load);
    leaders = new LeaderChooser(config, brokers, load, 0, 0);
  }

  /** Continues from a copy of {@code committedLoad}, when this controller becomes active. */
  public void replaceLoad(PlacementLoad committedLoad) {
    load = committedLoad.createCopy();
    isLoadReplaced = true;
  }

  /** Treats {@code brokerIds} like fenced brokers, unless no other broker is active. */
  public void setSilentBrokers(Set<Integer> brokerIds) {
    silentBrokerIds = Set.copyOf(brokerIds);
  }

  /** Makes the counts current for {@code image}, without preparing any placement. */
  public void updateCounts(ClusterImage image) {
    if (load.getPartitionCount() != image.getPartitionCount()) {
      load = new PlacementLoad();
      image.getTopics().forEach(topic -> load.countTopic(topic, 1));
      isLoadReplaced = true;
    }
  }

  /** Prepares for one request on {@code image}, which places about {@code partitionCount}. */
  public void startRequest(ClusterImage image, long partitionCount) {
    updateCounts(image);
    if (isLoadReplaced) {
      image.getTopics().forEach(hints::recordExistingTopic);
    }
    hints.startRequest();
    registeredBrokers = deactivateSilentBrokers(Cells.listLocations(image, config.cellSize()));
    List<BrokerLocation> currentBrokers =
        registeredBrokers.stream()
            .filter(
                broker ->
                    !image.getBrokerConfigs().getValue(broker.brokerId(), BrokerConfigs.CORDONED))
            .toList();
    if (isLoadReplaced || !currentBrokers.equals(brokers)) {
      isLoadReplaced = false;
      brokers = currentBrokers;
      nodeCount = BrokerLocation.countNodes(brokers);
      copysets = new Copysets(brokers, config.peerCount(), load);
      cellsByBrokerId.clear();
      brokers.forEach(broker -> cellsByBrokerId.put(broker.brokerId(), broker.cell()));
    }
    TopicImage offsetsTopic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    leaders =
        new LeaderChooser(
            config,
            brokers,
            load,
            offsetsTopic == null ? 0 : offsetsTopic.getPartitionCount(),
            partitionCount);
  }

  /** Returns the records that store the cells on which placements in {@code currentImage} rely. */
  public List<MetadataRecord> planCellRecords(ClusterImage currentImage) {
    return Cells.planRecords(currentImage, Cells.listLocations(currentImage, config.cellSize()));
  }

  public int countActiveNodes() {
    return BrokerLocation.countNodes(brokers.stream().filter(BrokerLocation::active).toList());
  }

  public int getActiveBrokerCount() {
    return leaders.getBrokerCount();
  }

  /**
   * Returns the replicas of new partitions of one topic, and counts them. The first replica is
   * active. The offsets topic is led by all brokers.
   */
  public List<int[]> placePartitions(
      ClusterImage image, PlacementHints topic, int partitionCount, int replicationFactor) {
    if (getActiveBrokerCount() == 0 || replicationFactor > brokers.size()) {
      throw Errors.INVALID_REPLICATION_FACTOR.exception(
          "Unable to replicate the partition %d time(s): %d broker(s) are registered and not cordoned, of which %d are active."
              .formatted(replicationFactor, brokers.size(), getActiveBrokerCount()));
    }
    if (replicationFactor > nodeCount) {
      throw Errors.INVALID_REPLICATION_FACTOR.exception(
          "Unable to replicate the partition %d time(s): the %d brokers are the data directories of only %d node(s)."
              .formatted(replicationFactor, brokers.size(), nodeCount));
    }
    List<Integer> leaderIds = chooseLeaders(image, topic, partitionCount);
    List<int[]> assignments = new ArrayList<>(partitionCount);
    // Groups with similar names hash to adjacent partitions, which must not share a coordinator.
    boolean isInterleaved = topic.topicName().equals(TopicImage.OFFSETS_TOPIC_NAME);
    int rank = 0;
    while (assignments.size() < partitionCount) {
      List<LedCopyset> candidates =
          copysets.listCopysets(leaderIds.get(rank % leaderIds.size()), replicationFactor);
      int rangeSize =
          isInterleaved
              ? 1
              : Math.ceilDiv(partitionCount - assignments.size(), leaderIds.size() - rank);
      for (int count = 0; count < rangeSize; count++) {
        int[] replicas = chooseCopyset(candidates).placePartition();
        load.countPartition(replicas, 1);
        assignments.add(replicas);
      }
      rank++;
    }
    return assignments;
  }

  /** Counts ({@code increment} 1) or discounts (-1) a partition. */
  public void countPartition(int[] replicas, int increment) {
    load.countPartition(replicas, increment);
  }

  public int getReplicaCount(int brokerId) {
    return load.getReplicaCount(brokerId);
  }

  public int getPartitionCount() {
    return load.getPartitionCount();
  }

  public long getTotalReplicaCount() {
    return load.getTotalReplicaCount();
  }

  public void movePartition(int[] previousReplicas, int[] replicas) {
    load.movePartition(previousReplicas, replicas);
  }

  /**
   * Returns {@code assignments}, which are current targets, with {@code brokerId} replaced wherever
   * another broker can take over. The moves are counted here.
   */
  public List<int[]> drainBroker(
      ClusterImage currentImage,
      int brokerId,
      List<int[]> assignments,
      CopySpace space,
      double tolerance) {
    startRequest(currentImage, 0);
    copysets = new Copysets(brokers, config.peerCount(), load);
    var transfers =
        CopysetTransfers.createForDraining(registeredBrokers, assignments, load, space, tolerance);
    transfers.drainBroker(brokerId);
    return transfers.getAssignments();
  }

  public void discountTopic(TopicImage topic) {
    load.countTopic(topic, -1);
  }

  private List<BrokerLocation> deactivateSilentBrokers(List<BrokerLocation> locations) {
    List<BrokerLocation> deactivated =
        locations.stream()
            .map(
                broker ->
                    silentBrokerIds.contains(broker.brokerId()) ? broker.asInactive() : broker)
            .toList();
    return deactivated.stream().anyMatch(BrokerLocation::active) ? deactivated : locations;
  }

  private List<Integer> chooseLeaders(
      ClusterImage image, PlacementHints topic, int partitionCount) {
    if (topic.topicName().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      return leaders.chooseLeadersInAllCells(partitionCount);
    }
    LeaderChooser.Choice choice =
        leaders.chooseLeaders(partitionCount, hints.findCell(image, topic, cellsByBrokerId));
    hints.recordPlacement(topic, choice.cell());
    return choice.leaderIds();
  }

  private LedCopyset chooseCopyset(List<LedCopyset> candidates) {
    LedCopyset best = candidates.getFirst();
    long bestScore = Long.MAX_VALUE;
    for (LedCopyset copyset : candidates) {
      // The first term spreads a leader's partitions over all its peers.
      long score = copyset.placedCount;
      for (int followerId : copyset.followerIds) {
        score += load.getReplicaCount(followerId) - load.getLeaderCount(followerId);
      }
      if (score < bestScore) {
        best = copyset;
        bestScore = score;
      }
    }
    return best;
  }
}
