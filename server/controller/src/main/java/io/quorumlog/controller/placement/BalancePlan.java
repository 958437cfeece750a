package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One plan of the balancer while it is being made: what its steps share, and their changes. */
final class BalancePlan {
  final ClusterModel model;
  final LoadScale scale;
  final Hysteresis hysteresis;
  final List<Application> applications;
  final List<PlannedChange> changes = new ArrayList<>();

  private final BalanceLimits limits;
  private final Map<TopicModel, Application> applicationsByTopic = new HashMap<>();

  // The results of groupByDistance.
  private final Map<Application, List<List<BrokerModel>>> brokersByApplication = new HashMap<>();
  private final Map<Integer, List<List<BrokerModel>>> brokersByCell = new HashMap<>();

  BalancePlan(
      ClusterModel model, List<ClientModel> clients, BalanceLimits limits, Hysteresis hysteresis) {
    this.model = model;
    this.limits = limits;
    this.hysteresis = hysteresis;
    scale = new LoadScale(model, limits.minLoad());
    applications =
        ApplicationFinder.findApplications(
            model, clients, topic -> !topic.isPinned && scale.hasTraffic(topic));
    HomeAssigner.assignHomes(model, applications);
    applications.forEach(
        application ->
            application.topics.forEach(topic -> applicationsByTopic.put(topic, application)));
  }

  @Nullable Application findApplication(TopicModel topic) {
    return applicationsByTopic.get(topic);
  }

  /**
   * Returns 0 for a broker in the home of the topic's application, 1 for another in a cell of that
   * home, and 2 for the rest. A topic without an application is at home in {@code currentCell}.
   */
  int computeDistance(TopicModel topic, int currentCell, BrokerModel broker) {
    Application application = findApplication(topic);
    if (application == null || application.homeBrokers.isEmpty()) {
      return broker.getCell() == currentCell ? 0 : 2;
    }
    if (application.homeBrokers.contains(broker)) {
      return 0;
    }
    return application.homeCells.contains(broker.getCell()) ? 1 : 2;
  }

  /**
   * Returns the active brokers, indexed by {@link #computeDistance}. All topics with one home share
   * the result, because the topics and the brokers both grow with the cluster.
   */
  List<List<BrokerModel>> groupByDistance(TopicModel topic, int currentCell) {
    Application application = findApplication(topic);
    return application == null || application.homeBrokers.isEmpty()
        ? brokersByCell.computeIfAbsent(currentCell, _ -> groupBrokers(topic, currentCell))
        : brokersByApplication.computeIfAbsent(application, _ -> groupBrokers(topic, currentCell));
  }

  private List<List<BrokerModel>> groupBrokers(TopicModel topic, int currentCell) {
    List<List<BrokerModel>> groups =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    model.activeBrokers.forEach(
        broker -> groups.get(computeDistance(topic, currentCell, broker)).add(broker));
    return groups;
  }

  boolean hasCopyBudget(BrokerModel broker) {
    return broker.backlogBytes < limits.maxBacklogBytes();
  }

  boolean hasCopyBudgetWithPeers(BrokerModel leader, int replicationFactor) {
    return hasCopyBudget(leader)
        && model.getCopysets().listCopysets(leader.getId(), replicationFactor).stream()
            .flatMapToInt(copyset -> Arrays.stream(copyset.followerIds))
            .allMatch(followerId -> hasCopyBudget(model.getBroker(followerId)));
  }

  /** Returns whether {@code broker} may keep the replicas that the model has just given it. */
  boolean canReceive(BrokerModel broker, double maxPressure) {
    return hasCopyBudget(broker) && scale.computePressure(broker) <= maxPressure;
  }

  boolean allowsCopies() {
    return limits.allowsCopies();
  }

  /** Returns the brokers that would copy a partition for {@code change}. */
  List<BrokerModel> listReceivers(TopicChange change) {
    return change.listMoves().stream()
        .flatMapToInt(move -> Arrays.stream(move.listReceiverIds()))
        .distinct()
        .mapToObj(model::getBroker)
        .toList();
  }

  /** Adds {@code change} to the plan, in which its partitions then move no further. */
  void addChange(TopicChange change, PlannedChange.Reason reason, String explanation) {
    List<PartitionMove> moves = change.listMoves();
    for (PartitionMove move : moves) {
      change.topic.freezePartition(move.partitionIndex());
      model.addBacklog(move);
    }
    if (!moves.isEmpty()) {
      changes.add(new PlannedChange(change.topic.name, reason, explanation, moves));
    }
  }
}
