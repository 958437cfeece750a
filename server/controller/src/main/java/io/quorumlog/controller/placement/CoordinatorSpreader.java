package io.quorumlog.controller.placement;

import io.quorumlog.controller.placement.Copysets.LedCopyset;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Spreads the offsets topic over a cluster that has grown since its creation. Groups take memory on
 * every replica, however little traffic they have, so the balancer's load does not show the need.
 */
public final class CoordinatorSpreader {
  /** A smaller excess is left to {@code rebalance}, so that one added broker moves nothing. */
  private static final int MAX_SHARE_FACTOR = 2;

  private final TopicImage topic;
  private final List<BrokerLocation> activeBrokers;
  private final PlacementLoad offsetsLoad = new PlacementLoad();

  /** {@code topic} is the offsets topic. */
  public CoordinatorSpreader(TopicImage topic, List<BrokerLocation> locations) {
    this.topic = topic;
    activeBrokers = locations.stream().filter(BrokerLocation::active).toList();
    offsetsLoad.countTopic(topic, 1);
  }

  /** Returns whether a broker holds more than twice its share of its rack's replicas. */
  public boolean isConcentrated() {
    return activeBrokers.stream()
        .collect(
            Collectors.groupingBy(
                BrokerLocation::rack,
                Collectors.summarizingInt(
                    broker -> offsetsLoad.getReplicaCount(broker.brokerId()))))
        .values()
        .stream()
        .anyMatch(counts -> counts.getMax() > MAX_SHARE_FACTOR * Math.ceil(counts.getAverage()));
  }

  /** Moves each partition to the copyset with the fewest of its replicas. Call it once. */
  public PlannedChange planChange(
      ClusterImage image, PlacementConfig config, Function<TopicImage, PartitionRates> rateLookup) {
    PartitionRates rates = rateLookup.apply(topic);
    var clusterLoad = new PlacementLoad();
    image.getTopics().forEach(other -> clusterLoad.countTopic(other, 1));
    var copysets = new Copysets(activeBrokers, config.peerCount(), clusterLoad);
    List<PartitionMove> moves = new ArrayList<>();
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      int[] replicas = topic.getPartition(index).replicas();
      offsetsLoad.countPartition(replicas, -1);
      LedCopyset best =
          activeBrokers.stream()
              .flatMap(broker -> copysets.listCopysets(broker.brokerId(), replicas.length).stream())
              .filter(copyset -> countReplicas(copyset) < countReplicas(replicas))
              .filter(
                  copyset -> FailureDomains.keepsDomains(image, replicas, copyset.listMembers()))
              .min(
                  Comparator.<LedCopyset>comparingInt(this::countReplicas)
                      .thenComparingInt(copyset -> offsetsLoad.getLeaderCount(copyset.leaderId)))
              .orElse(null);
      int[] target = replicas;
      if (best != null) {
        target = best.placePartition();
        moves.add(new PartitionMove(index, replicas, target, rates.sizeBytes()[index]));
      }
      offsetsLoad.countPartition(target, 1);
    }
    return new PlannedChange(
        topic.getName(),
        PlannedChange.Reason.COORDINATORS,
        "a broker holds more than twice its share of the groups",
        moves);
  }

  private int countReplicas(LedCopyset copyset) {
    return offsetsLoad.getReplicaCount(copyset.leaderId) + countReplicas(copyset.followerIds);
  }

  private int countReplicas(int[] brokerIds) {
    return Arrays.stream(brokerIds).map(offsetsLoad::getReplicaCount).sum();
  }
}
