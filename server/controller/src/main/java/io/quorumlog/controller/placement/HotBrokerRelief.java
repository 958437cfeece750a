package io.quorumlog.controller.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes load off hot brokers and machines. It passes leaderships to followers, which copies nothing
 * and widens a hot topic over its cell. Only a broker that has no such move left has partitions
 * copied to other brokers.
 *
 * <p>A leader change runs code that is not yet compiled on both brokers, and a hot machine has no
 * time for much of that. So each machine gives or takes partitions of only one topic per plan.
 */
final class HotBrokerRelief {
  /** These two bound the planning time for a broker that leads thousands of topics. */
  private static final int MAX_TOPIC_COUNT = 200;

  private static final int MAX_STEP_COUNT = 30;

  /**
   * Load passes between two hot brokers only in steps of this part of the mean, above the noise.
   */
  private static final double MIN_STEP_SHARE = 0.05;

  private final BalancePlan plan;
  private final ClusterModel model;
  private final LoadScale scale;

  private final Map<BrokerModel.Host, TopicModel> movedTopicsByHost = new HashMap<>();

  /** A hot broker, and the movable partitions that it leads in each topic. */
  private static final class Source {
    final BrokerModel broker;
    final String explanation;
    final List<LedPartitions> groups = new ArrayList<>();
    boolean hasMovedLeadership;
    int stepCount;

    Source(BrokerModel broker, String explanation) {
      this.broker = broker;
      this.explanation = explanation;
    }
  }

  /** A possible move of leaderships, which takes {@code netLoad} off a broker. */
  private record Handover(
      TopicModel topic, IntList indexes, BrokerModel receiver, double netLoad) {}

  HotBrokerRelief(BalancePlan plan) {
    this.plan = plan;
    model = plan.model;
    scale = plan.scale;
  }

  void relieveBrokers() {
    List<Source> sources = findSources();
    while (!sources.isEmpty()) {
      Source source =
          Collections.max(
              sources,
              Comparator.<Source>comparingDouble(
                      candidate -> scale.computePressure(candidate.broker))
                  .thenComparingDouble(candidate -> candidate.broker.load));
      if (scale.computePressure(source.broker) <= LoadScale.FULL_PRESSURE
          || ++source.stepCount > MAX_STEP_COUNT
          || !(moveLeaderships(source) || copyPartitions(source))) {
        sources.remove(source);
      }
    }
  }

  private List<Source> findSources() {
    Map<Integer, Source> sources = new TreeMap<>();
    for (BrokerModel broker : model.activeBrokers) {
      double threshold =
          plan.hysteresis.isBeingRelieved(broker)
              ? LoadScale.FULL_PRESSURE
              : LoadScale.HOT_PRESSURE;
      if (scale.computePressure(broker) > threshold
          && plan.hysteresis.recordProblem(broker.getId(), 0)) {
        sources.put(broker.getId(), new Source(broker, explainPressure(broker)));
      }
    }
    for (TopicModel topic : sources.isEmpty() ? List.<TopicModel>of() : model.topics) {
      if (!topic.isPinned && topic.leaderLoad > 0) {
        topic
            .groupByLeader()
            .forEach(
                (leaderId, indexes) -> {
                  Source source = sources.get(leaderId);
                  if (source != null) {
                    source.groups.add(new LedPartitions(topic, indexes));
                  }
                });
      }
    }
    for (Source source : sources.values()) {
      source.groups.sort(Comparator.comparingDouble(LedPartitions::sumLeaderCosts).reversed());
      source
          .groups
          .subList(Math.min(MAX_TOPIC_COUNT, source.groups.size()), source.groups.size())
          .clear();
    }
    return new ArrayList<>(sources.values());
  }

  private boolean isHostAvailable(BrokerModel broker, TopicModel topic) {
    return movedTopicsByHost.getOrDefault(broker.host, topic).equals(topic);
  }

  private void addChange(TopicChange change, Source source, BrokerModel receiver) {
    plan.addChange(change, PlannedChange.Reason.HOT_BROKER, source.explanation);
    plan.hysteresis.recordRelief(source.broker);
    movedTopicsByHost.put(source.broker.host, change.topic);
    movedTopicsByHost.put(receiver.host, change.topic);
  }

  private String explainPressure(BrokerModel broker) {
    double capacity = scale.referenceLoad / broker.host.costFactor;
    String load =
        broker.load / capacity >= scale.computePressure(broker)
            ? "broker %d carries %.0f%% of its share of the load"
                .formatted(broker.getId(), 100 * broker.load / capacity)
            : "the brokers on %s carry %.0f%% of their share of the load"
                .formatted(
                    broker.location.host(),
                    100 * broker.host.load / (broker.host.brokerCount * capacity));
    return broker.host.costFactor == 1
        ? load
        : "%s, on a machine that needs %.2f times the usual CPU time"
            .formatted(load, broker.host.costFactor);
  }

  private boolean moveLeaderships(Source source) {
    Handover best = null;
    for (LedPartitions group : source.groups) {
      TopicModel topic = group.topic();
      if (!isHostAvailable(source.broker, topic)) {
        continue;
      }
      SortedMap<Integer, IntList> partitionsByLeader = topic.groupByLeader();
      for (var entry : groupByFollower(group).entrySet()) {
        Handover handover =
            planHandover(
                source.broker,
                model.getBroker(entry.getKey()),
                topic,
                entry.getValue(),
                partitionsByLeader);
        if (handover != null && (best == null || handover.netLoad > best.netLoad)) {
          best = handover;
        }
      }
    }
    if (best == null) {
      return false;
    }
    var change = new TopicChange(model, best.topic);
    for (int partitionIndex : best.indexes) {
      change.moveLeadership(partitionIndex, best.receiver.getId());
    }
    addChange(change, source, best.receiver);
    source.hasMovedLeadership = true;
    return true;
  }

  /** Lists the movable partitions under each of their active followers, busiest first. */
  private Map<Integer, IntList> groupByFollower(LedPartitions group) {
    TopicModel topic = group.topic();
    IntList indexes = group.listMovable();
    indexes.sort(
        (first, second) -> Double.compare(topic.leaderCosts[second], topic.leaderCosts[first]));
    Map<Integer, IntList> indexesByFollower = new TreeMap<>();
    for (int partitionIndex : indexes) {
      int[] replicas = topic.replicas[partitionIndex];
      for (int rank = 1; rank < replicas.length; rank++) {
        if (model.getBroker(replicas[rank]).isActive()
            && isHostAvailable(model.getBroker(replicas[rank]), topic)) {
          indexesByFollower
              .computeIfAbsent(replicas[rank], _ -> new IntArrayList())
              .add(partitionIndex);
        }
      }
    }
    return indexesByFollower;
  }

  /** Takes of {@code candidates} as many as the source must give and the receiver can take. */
  private @Nullable Handover planHandover(
      BrokerModel source,
      BrokerModel receiver,
      TopicModel topic,
      IntList candidates,
      Map<Integer, IntList> partitionsByLeader) {
    IntList indexes = new IntArrayList();
    double load = 0;
    for (int partitionIndex : candidates) {
      double nextLoad =
          load + topic.leaderCosts[partitionIndex] - topic.followerCosts[partitionIndex];
      double sourcePressure = computePressureAfter(source, receiver, -nextLoad);
      if (sourcePressure < scale.computePressure(source)
          && computePressureAfter(receiver, source, nextLoad)
              <= Math.max(LoadScale.TARGET_PRESSURE, sourcePressure)) {
        indexes.add(partitionIndex);
        load = nextLoad;
        if (sourcePressure <= LoadScale.TARGET_PRESSURE) {
          break;
        }
      }
    }
    IntList sourceIndexes = partitionsByLeader.getOrDefault(source.getId(), IntList.of());
    IntList receiverIndexes = partitionsByLeader.getOrDefault(receiver.getId(), IntList.of());
    boolean widensTopic = receiverIndexes.isEmpty() && indexes.size() < sourceIndexes.size();
    if (indexes.isEmpty()
        || (widensTopic && partitionsByLeader.size() >= scale.computeMaxLeaderCount(topic))
        || (computePressureAfter(receiver, source, load) > LoadScale.TARGET_PRESSURE
            && load < MIN_STEP_SHARE * scale.referenceLoad)) {
      return null;
    }
    double addedCost =
        computeAddedFetchCost(topic.traffic, indexes, sourceIndexes, receiverIndexes);
    // A handover whose further fetch requests cost half of what it moves is worse than a copy.
    double netLoad = load - 2 * addedCost;
    return netLoad < scale.minGain
        ? null
        : new Handover(
            topic,
            indexes,
            receiver,
            netLoad / (1 + plan.computeDistance(topic, source.getCell(), receiver)));
  }

  private static double computeAddedFetchCost(
      PartitionRates traffic, IntList moved, IntList sourceIndexes, IntList receiverIndexes) {
    double movedRate = traffic.sumBatchRates(moved);
    double sourceRate = traffic.sumBatchRates(sourceIndexes);
    double receiverRate = traffic.sumBatchRates(receiverIndexes);
    double remainingRate = moved.size() == sourceIndexes.size() ? 0 : sourceRate - movedRate;
    double addedRate =
        TrafficCost.computeFetchRate(remainingRate)
            + TrafficCost.computeFetchRate(receiverRate + movedRate)
            - TrafficCost.computeFetchRate(sourceRate)
            - TrafficCost.computeFetchRate(receiverRate);
    return Math.max(0, addedRate) * traffic.readerCount() * TrafficCost.REQUEST_MICROS;
  }

  /** Returns the pressure of {@code broker} once it has taken {@code load} from {@code partner}. */
  private double computePressureAfter(BrokerModel broker, BrokerModel partner, double load) {
    return scale.computePressure(broker, load, broker.host.equals(partner.host) ? 0 : load);
  }

  /**
   * Copies the busiest group that fits near its application. Leaderships that have moved in this
   * plan cannot be copied in it, so the broker then waits for the next one.
   */
  private boolean copyPartitions(Source source) {
    if (!plan.allowsCopies() || source.hasMovedLeadership) {
      return false;
    }
    for (int distance = 0; distance <= 2; distance++) {
      for (LedPartitions group : source.groups) {
        if (isHostAvailable(source.broker, group.topic()) && copyGroup(source, group, distance)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean copyGroup(Source source, LedPartitions group, int distance) {
    TopicModel topic = group.topic();
    BrokerModel receiver =
        model.activeBrokers.stream()
            .filter(
                broker ->
                    scale.computePressure(broker) < LoadScale.TARGET_PRESSURE
                        && plan.hasCopyBudget(broker)
                        && isHostAvailable(broker, topic))
            .filter(
                broker -> plan.computeDistance(topic, source.broker.getCell(), broker) == distance)
            .min(scale.compareLoads())
            .orElse(null);
    if (receiver == null) {
      return false;
    }
    IntList indexes = selectCopies(source.broker, group, receiver);
    if (indexes.isEmpty()
        || !plan.hysteresis.recordProblem(
            source.broker.getId(), topic.traffic.sumSizeBytes(indexes))) {
      return false;
    }
    double previousPressure = scale.computePressure(source.broker);
    var change = new TopicChange(model, topic);
    if (!change.movePartitions(indexes, receiver)
        || scale.computePressure(source.broker) >= previousPressure
        || !plan.listReceivers(change).stream()
            .allMatch(
                broker ->
                    plan.canReceive(
                        broker,
                        Math.max(LoadScale.HOT_PRESSURE, scale.computePressure(source.broker))))) {
      change.revert();
      return false;
    }
    addChange(change, source, receiver);
    // A topic that is too wide has no home yet, and a pause would only delay its narrowing.
    if (distance > 0 && !scale.isTooWide(topic, topic.groupByLeader().size())) {
      plan.hysteresis.recordDisplacement(topic);
    }
    return true;
  }

  /** Returns the whole group if it fits, or a large part if the topic may widen, or nothing. */
  private IntList selectCopies(BrokerModel source, LedPartitions group, BrokerModel receiver) {
    TopicModel topic = group.topic();
    IntList indexes = new IntArrayList();
    double load = 0;
    for (int partitionIndex : group.listMovable()) {
      double nextLoad = load + topic.leaderCosts[partitionIndex];
      if (computePressureAfter(receiver, source, nextLoad) <= LoadScale.TARGET_PRESSURE) {
        indexes.add(partitionIndex);
        load = nextLoad;
      }
    }
    boolean isAcceptable =
        indexes.size() == group.indexes().size()
            ? load >= scale.minGain
            : load >= MIN_STEP_SHARE * scale.referenceLoad
                && topic.groupByLeader().size() < scale.computeMaxLeaderCount(topic);
    return isAcceptable ? indexes : IntList.of();
  }
}
