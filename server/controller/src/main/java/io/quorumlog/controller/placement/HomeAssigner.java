package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each application as many brokers as its share of the cluster's load needs, in few cells and
 * where most of it already is. Every move toward a home strengthens that choice, so nothing needs
 * to be remembered between plans or across a controller failover.
 *
 * <p>The shares do not change when all traffic rises or falls together, as it does every day.
 */
final class HomeAssigner {
  /** A broker's capacity exceeds the mean by this factor, so that all applications fit. */
  private static final double CAPACITY_FACTOR = 1.05;

  /** An application enters no further cell for less than this part of its load. */
  private static final double MIN_CELL_SHARE = 0.1;

  /** A large application takes no broker that offers less than this part of the mean load. */
  private static final double MIN_BROKER_SHARE = 0.25;

  private final double meanLoad;
  private final Map<Integer, List<BrokerModel>> brokersByCell;
  private final Map<BrokerModel, Double> freeLoads = new HashMap<>();
  private final List<Demand> demands = new ArrayList<>();

  /** What an application leads on each broker at present, and how much of it has no home yet. */
  private static final class Demand {
    final Application application;
    final Map<BrokerModel, Double> loadsByBroker = new LinkedHashMap<>();
    double load;
    double unassignedLoad;

    Demand(Application application) {
      this.application = application;
    }
  }

  /** {@code fillRatio} is 1 if the application fills the cell, or is entirely in it. */
  private record Presence(Demand demand, int cell, double fillRatio) {}

  private HomeAssigner(ClusterModel model, List<Application> applications) {
    meanLoad = model.computeMeanLeaderLoad();
    brokersByCell =
        model.activeBrokers.stream()
            .collect(
                Collectors.groupingBy(BrokerModel::getCell, TreeMap::new, Collectors.toList()));
    // Topics outside all applications stay, and so reduce the capacity of their brokers.
    model.activeBrokers.forEach(
        broker ->
            freeLoads.put(
                broker, CAPACITY_FACTOR * meanLoad / broker.host.costFactor - broker.leaderLoad));
    for (Application application : applications) {
      var demand = new Demand(application);
      for (TopicModel topic : application.topics) {
        topic
            .groupByLeader()
            .forEach(
                (leaderId, indexes) ->
                    demand.loadsByBroker.merge(
                        model.getBroker(leaderId), topic.sumLeaderCosts(indexes), Double::sum));
        demand.load += topic.leaderLoad;
      }
      demand.unassignedLoad = demand.load;
      demand.loadsByBroker.forEach((broker, load) -> freeLoads.merge(broker, load, Double::sum));
      demands.add(demand);
    }
  }

  static void assignHomes(ClusterModel model, List<Application> applications) {
    var assigner = new HomeAssigner(model, applications);
    assigner.demands.stream()
        .flatMap(assigner::listPresences)
        .sorted(Comparator.comparingDouble(Presence::fillRatio).reversed())
        .forEach(presence -> assigner.takeBrokers(presence.demand, presence.cell));
    for (Demand demand : assigner.demands) {
      if (needsCell(demand)) {
        assigner.listCellsByFreeLoad().forEach(cell -> assigner.takeBrokers(demand, cell));
      }
    }
  }

  private Stream<Presence> listPresences(Demand demand) {
    Map<Integer, Double> loadsByCell = new TreeMap<>();
    demand.loadsByBroker.forEach(
        (broker, load) -> loadsByCell.merge(broker.getCell(), load, Double::sum));
    return loadsByCell.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .map(
            entry ->
                new Presence(
                    demand,
                    entry.getKey(),
                    entry.getValue()
                        / Math.min(
                            demand.load,
                            meanLoad * Math.max(1, listBrokers(entry.getKey()).size()))));
  }

  private void takeBrokers(Demand demand, int cell) {
    if (!needsCell(demand) || demand.application.homeCells.contains(cell)) {
      return;
    }
    List<BrokerModel> brokers = new ArrayList<>(listBrokers(cell));
    brokers.sort(
        Comparator.<BrokerModel>comparingDouble(
                broker -> demand.loadsByBroker.getOrDefault(broker, 0.0))
            .thenComparingDouble(this::getFreeLoad)
            .reversed());
    for (BrokerModel broker : brokers) {
      double takenLoad = Math.min(getFreeLoad(broker), demand.unassignedLoad);
      if (takenLoad > 0
          && takenLoad >= Math.min(MIN_BROKER_SHARE * meanLoad, demand.unassignedLoad)) {
        freeLoads.put(broker, getFreeLoad(broker) - takenLoad);
        demand.unassignedLoad -= takenLoad;
        demand.application.homeBrokers.add(broker);
        demand.application.homeCells.add(cell);
      }
    }
  }

  private static boolean needsCell(Demand demand) {
    return demand.unassignedLoad > MIN_CELL_SHARE * demand.load;
  }

  private List<Integer> listCellsByFreeLoad() {
    Map<Integer, Double> freeLoadsByCell = new TreeMap<>();
    brokersByCell.forEach(
        (cell, brokers) ->
            freeLoadsByCell.put(
                cell,
                brokers.stream().mapToDouble(broker -> Math.max(0, getFreeLoad(broker))).sum()));
    return freeLoadsByCell.entrySet().stream()
        .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<BrokerModel> listBrokers(int cell) {
    return brokersByCell.getOrDefault(cell, List.of());
  }

  private double getFreeLoad(BrokerModel broker) {
    return freeLoads.getOrDefault(broker, 0.0);
  }
}
