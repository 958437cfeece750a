package io.quorumlog.controller.placement;

import io.quorumlog.controller.placement.PlannedChange.Reason;
import io.quorumlog.controller.placement.RequestModel.FanOut;
import io.quorumlog.metadata.BrokerConfigs;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves topics so that clients and leaders talk to fewer brokers: to the home of their application,
 * onto fewer leaders, and into one cell. A topic without traffic costs nothing, and stays.
 */
final class TopicConsolidator {
  /** An application gathers in its home's cells if that saves this part of its requests. */
  private static final double MIN_CELL_SAVING = 0.02;

  /** It also leaves the other brokers of those cells if that saves this part. */
  private static final double MIN_BROKER_SAVING = 0.15;

  /**
   * A move must save requests by itself, so that moves end. The exception is an application that
   * would save this part and has this many topics: spread evenly, it gains nothing from its first
   * moves, because its clients still talk to every broker.
   */
  private static final double MIN_SCATTERED_SAVING = 0.25;

  private static final int MIN_SCATTERED_TOPIC_COUNT = 16;

  /** An application is small if its requests cost less than this part of one broker's load. */
  private static final double MAX_SMALL_APPLICATION_LOAD = 0.25;

  /**
   * A copied topic stalls its clients, so small applications gather only if they together save this
   * part of the cluster's load.
   */
  private static final double MIN_CLUSTER_LOAD_SAVING = 0.01;

  private final BalancePlan plan;
  private final RequestModel requests;
  private final ClusterModel model;
  private final LoadScale scale;
  private final Map<Application, FanOut> fanOuts = new HashMap<>();

  TopicConsolidator(BalancePlan plan, List<ClientModel> clients) {
    requests = new RequestModel(clients);
    this.plan = plan;
    model = plan.model;
    scale = plan.scale;
    plan.applications.forEach(
        application -> fanOuts.put(application, requests.estimateFanOut(application)));
    double savedLoad =
        plan.applications.stream()
            .map(fanOuts::get)
            .filter(this::isSmall)
            .mapToDouble(TopicConsolidator::computeSavedLoad)
            .sum();
    if (savedLoad < MIN_CLUSTER_LOAD_SAVING * scale.referenceLoad * model.activeBrokers.size()) {
      fanOuts.values().removeIf(this::isSmall);
    }
  }

  private boolean isSmall(FanOut fanOut) {
    return fanOut.requestRate() * TrafficCost.REQUEST_MICROS
        < MAX_SMALL_APPLICATION_LOAD * scale.referenceLoad;
  }

  private static double computeSavedLoad(FanOut fanOut) {
    return Math.max(0, fanOut.getSavedRate()) * TrafficCost.REQUEST_MICROS;
  }

  /** The busiest topics move first, while brokers still have capacity for them. */
  void consolidateTopics() {
    model.topics.stream()
        .filter(
            topic ->
                !topic.isPinned
                    && topic.frozenPartitions.isEmpty()
                    && !plan.hysteresis.isBackingOff(topic))
        .sorted(Comparator.comparingDouble(topic -> -topic.leaderLoad))
        .forEach(this::consolidateTopic);
  }

  private void consolidateTopic(TopicModel topic) {
    if (topic.batchRate > 0 || topic.isOffsetsTopic()) {
      SortedMap<Integer, IntList> partitionsByLeader = topic.groupByLeader();
      if (!narrowTopic(topic, partitionsByLeader) && !gatherTopic(topic, partitionsByLeader)) {
        moveFollowersIntoCell(topic, partitionsByLeader);
      }
    }
  }

  /** Returns whether the topic is too wide, even if it cannot move yet. */
  private boolean narrowTopic(TopicModel topic, Map<Integer, IntList> partitionsByLeader) {
    if (!scale.isTooWide(topic, partitionsByLeader.size())) {
      return false;
    }
    int leaderCount = scale.computeLeaderCount(topic);
    double savedRate =
        topic.traffic.readerCount()
            * (partitionsByLeader.values().stream()
                    .mapToDouble(
                        indexes ->
                            TrafficCost.computeFetchRate(topic.traffic.sumBatchRates(indexes)))
                    .sum()
                - leaderCount * TrafficCost.computeFetchRate(topic.batchRate / leaderCount)
                + TrafficCost.IDLE_FETCH_RATE * (partitionsByLeader.size() - leaderCount));
    if (savedRate * TrafficCost.REQUEST_MICROS
        <= scale.computeMinSaving(topic.getPartitionCount())) {
      return false;
    }
    TopicChange change =
        moveRanges(
            topic,
            IntArrayList.toList(IntStream.range(0, topic.getPartitionCount())),
            leaderCount,
            2);
    if (change != null) {
      plan.hysteresis.recordMove(topic);
      addChange(
          change,
          Reason.WIDE_TOPIC,
          "it needs %d of its %d leaders, and the others cost its consumers about %.0f requests per second"
              .formatted(leaderCount, partitionsByLeader.size(), savedRate));
    }
    return true;
  }

  /**
   * Returns whether some leaders of the topic are too far from home, even if it cannot move yet.
   */
  private boolean gatherTopic(TopicModel topic, Map<Integer, IntList> partitionsByLeader) {
    Application application = plan.findApplication(topic);
    FanOut fanOut = fanOuts.get(application);
    if (application == null
        || fanOut == null
        || application.homeBrokers.isEmpty()
        || computeSavedLoad(fanOut) <= scale.minGain
        || fanOut.getSavedRate() < MIN_CELL_SAVING * fanOut.requestRate()) {
      return false;
    }
    int maxDistance = fanOut.getSavedRate() < MIN_BROKER_SAVING * fanOut.requestRate() ? 1 : 0;
    IntList indexes = new IntArrayList();
    int remainingCount = 0;
    int moveDistance = 1;
    for (Map.Entry<Integer, IntList> entry : partitionsByLeader.entrySet()) {
      int distance =
          plan.computeDistance(topic, BrokerConfigs.NO_CELL, model.getBroker(entry.getKey()));
      if (distance > maxDistance) {
        indexes.addAll(entry.getValue());
        moveDistance = Math.min(moveDistance, distance - 1);
      } else {
        remainingCount++;
      }
    }
    if (indexes.isEmpty()) {
      return false;
    }
    indexes.sort(null);
    TopicChange change =
        moveRanges(
            topic,
            indexes,
            Math.max(1, scale.computeLeaderCount(topic) - remainingCount),
            moveDistance);
    boolean isScattered =
        fanOut.getSavedRate() >= MIN_SCATTERED_SAVING * fanOut.requestRate()
            && application.topics.size() >= MIN_SCATTERED_TOPIC_COUNT;
    if (change != null
        && !isScattered
        && requests.estimateSavedRate(topic) * TrafficCost.REQUEST_MICROS
            < scale.computeMinSaving(indexes.size())) {
      change.revert();
      return false;
    }
    if (change != null) {
      if (isScattered) {
        plan.hysteresis.recordMove(topic);
      }
      addChange(
          change,
          Reason.SHARED_CLIENTS,
          "its clients (%d, such as %s) use %d topics that %d brokers lead; on %d brokers they send about %.0f%% fewer requests"
              .formatted(
                  application.clients.size(),
                  application.clients.getFirst().name(),
                  application.topics.size(),
                  fanOut.brokerCount(),
                  application.homeBrokers.size(),
                  100 * fanOut.getSavedRate() / fanOut.requestRate()));
    }
    return true;
  }

  /** Moves the followers of each leader whose cell has the budget for it. */
  private void moveFollowersIntoCell(TopicModel topic, Map<Integer, IntList> partitionsByLeader) {
    var change = new TopicChange(model, topic);
    for (Map.Entry<Integer, IntList> entry : partitionsByLeader.entrySet()) {
      BrokerModel leader = model.getBroker(entry.getKey());
      IntList indexes =
          IntArrayList.toList(
              entry
                  .getValue()
                  .intStream()
                  .filter(index -> change.hasNeedlessOutsider(index, leader)));
      if (!indexes.isEmpty()
          && plan.hysteresis.recordProblem(topic.name, topic.traffic.sumSizeBytes(indexes))) {
        var part = new TopicChange(model, topic);
        if (part.movePartitions(indexes, leader)
            && plan.listReceivers(part).stream().allMatch(plan::hasCopyBudget)) {
          change.absorbChange(part);
        } else {
          part.revert();
        }
      }
    }
    plan.addChange(
        change,
        Reason.OUTSIDE_CELL,
        "its leaders have followers in other cells, and so more replication peers");
  }

  /**
   * Moves {@code indexes} to {@code leaderCount} leaders within {@code maxDistance} of the topic's
   * home, or to twice as many if those have no capacity. Returns null if that must wait.
   */
  private @Nullable TopicChange moveRanges(
      TopicModel topic, IntList indexes, int leaderCount, int maxDistance) {
    if (!plan.hysteresis.recordProblem(topic.name, topic.traffic.sumSizeBytes(indexes))) {
      return null;
    }
    int currentCell = model.getBroker(topic.replicas[findBusiest(topic, indexes)][0]).getCell();
    List<List<BrokerModel>> candidatesByDistance = plan.groupByDistance(topic, currentCell);
    if (candidatesByDistance.getFirst().stream().noneMatch(plan::hasCopyBudget)
        && !candidatesByDistance.getFirst().isEmpty()) {
      return null;
    }
    // A wide topic waits for capacity in its application's home, or it would be copied twice.
    int distanceLimit =
        plan.findApplication(topic) == null || candidatesByDistance.getFirst().isEmpty()
            ? maxDistance
            : Math.min(1, maxDistance);
    for (int rangeCount : new int[] {leaderCount, 2 * leaderCount}) {
      var change = new TopicChange(model, topic);
      List<BrokerModel> chosen = new ArrayList<>();
      if (splitRanges(topic, indexes, rangeCount).stream()
              .allMatch(
                  range ->
                      moveRange(
                          change,
                          range,
                          candidatesByDistance.subList(0, distanceLimit + 1),
                          chosen))
          && plan.listReceivers(change).stream()
              .allMatch(broker -> plan.canReceive(broker, LoadScale.HOT_PRESSURE))) {
        return change;
      }
      change.revert();
    }
    return null;
  }

  /**
   * Prefers the nearest broker that has capacity, then one without another range, then fewer
   * copies.
   */
  private boolean moveRange(
      TopicChange change,
      IntList range,
      List<List<BrokerModel>> candidatesByDistance,
      List<BrokerModel> chosen) {
    TopicModel topic = change.topic;
    for (List<BrokerModel> candidates : candidatesByDistance) {
      BrokerModel leader =
          candidates.stream()
              .filter(broker -> hasCapacity(broker, topic, range))
              .min(
                  Comparator.<BrokerModel, Boolean>comparing(chosen::contains)
                      .thenComparing(
                          broker ->
                              !range
                                  .intStream()
                                  .allMatch(
                                      index ->
                                          TopicChange.hasReplica(
                                              topic.replicas[index], broker.getId())))
                      .thenComparing(scale.compareLoads()))
              .orElse(null);
      if (leader != null) {
        chosen.add(leader);
        // The budget is checked first, because most topics of a large migration must wait.
        return plan.hasCopyBudgetWithPeers(leader, topic.replicas[range.getInt(0)].length)
            && change.movePartitions(range, leader);
      }
    }
    return false;
  }

  private boolean hasCapacity(BrokerModel broker, TopicModel topic, IntList range) {
    double addedLoad = 0;
    for (int index : range) {
      addedLoad += topic.replicas[index][0] == broker.getId() ? 0 : topic.leaderCosts[index];
    }
    return scale.computePressure(broker, addedLoad, addedLoad) <= LoadScale.FULL_PRESSURE;
  }

  /** Cuts {@code indexes} into contiguous ranges that are similar in both size and load. */
  private static List<IntList> splitRanges(TopicModel topic, IntList indexes, int rangeCount) {
    double meanCost = Math.max(Double.MIN_NORMAL, topic.sumLeaderCosts(indexes) / indexes.size());
    SortedMap<Integer, IntList> ranges = new TreeMap<>();
    double position = 0;
    for (int index : indexes) {
      double weight = (1 + topic.leaderCosts[index] / meanCost) / (2 * indexes.size());
      ranges
          .computeIfAbsent((int) ((position + weight / 2) * rangeCount), _ -> new IntArrayList())
          .add(index);
      position += weight;
    }
    return List.copyOf(ranges.values());
  }

  private static int findBusiest(TopicModel topic, IntList indexes) {
    return Collections.max(indexes, Comparator.comparingDouble(index -> topic.leaderCosts[index]));
  }

  private void addChange(TopicChange change, Reason reason, String explanation) {
    plan.addChange(change, reason, explanation);
    requests.acceptMove(change.topic);
  }
}
