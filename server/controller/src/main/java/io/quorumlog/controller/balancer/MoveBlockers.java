package io.quorumlog.controller.balancer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.BrokerLocation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds what makes moves unsafe or useless at present. It reads groups of partitions, so it costs
 * far less than a model.
 */
final class MoveBlockers {
  /** Above this part of frozen brokers, the few moves that remain are not worth a plan. */
  private static final double MAX_FROZEN_SHARE = 0.75;

  private final ClusterImage image;
  private final List<BrokerLocation> locations;

  /** Why each broker's cell must be left alone, by broker id. */
  private final SortedMap<Integer, String> problemsByBrokerId;

  private final IntSet frozenBrokerIds;
  private int otherReassignmentCount;

  /** {@code brokerProblems} are those that the caller knows of, by broker id. */
  MoveBlockers(
      ClusterImage image,
      List<BrokerLocation> locations,
      List<QueuedMove> moves,
      Map<Integer, String> brokerProblems) {
    this.image = image;
    this.locations = locations;
    problemsByBrokerId = new TreeMap<>(brokerProblems);
    Set<PartitionId> movingIds =
        moves.stream().map(QueuedMove::partitionId).collect(Collectors.toSet());
    for (TopicImage topic : image.getTopics()) {
      for (PartitionGroup group : topic.listGroups()) {
        if (!MoveStarts.isSettled(group.state())) {
          recordLaggingReplicas(group.state());
        }
      }
      for (int index : topic.listReassigningPartitions()) {
        otherReassignmentCount += movingIds.contains(new PartitionId(topic.getId(), index)) ? 0 : 1;
      }
    }
    Set<Integer> frozenCells =
        locations.stream()
            .filter(broker -> problemsByBrokerId.containsKey(broker.brokerId()))
            .map(BrokerLocation::cell)
            .collect(Collectors.toSet());
    frozenBrokerIds = new IntOpenHashSet(problemsByBrokerId.keySet());
    locations.stream()
        .filter(broker -> frozenCells.contains(broker.cell()))
        .forEach(broker -> frozenBrokerIds.add(broker.brokerId()));
  }

  /** Returns why no replica may be copied now, or null if they may. */
  @Nullable String findCopyBlocker() {
    if (!problemsByBrokerId.isEmpty()) {
      Map.Entry<Integer, String> first = problemsByBrokerId.firstEntry();
      return "broker %d %s".formatted(first.getKey(), first.getValue());
    }
    return otherReassignmentCount == 0
        ? null
        : "%d other reassignments are running".formatted(otherReassignmentCount);
  }

  /** Returns the brokers with a problem and the others of their cells, whose partitions stay. */
  IntSet getFrozenBrokerIds() {
    return frozenBrokerIds;
  }

  boolean freezesMostBrokers() {
    return frozenBrokerIds.size() > MAX_FROZEN_SHARE * locations.size();
  }

  private void recordLaggingReplicas(PartitionState state) {
    for (int brokerId : state.getOriginalReplicas()) {
      if (!state.isInSync(brokerId)) {
        BrokerRegistration broker = image.getBroker(brokerId);
        problemsByBrokerId.putIfAbsent(
            brokerId,
            broker != null && broker.state() == BrokerRegistration.State.ACTIVE
                ? "has replicas that are not in sync"
                : "is down");
      }
    }
  }
}
