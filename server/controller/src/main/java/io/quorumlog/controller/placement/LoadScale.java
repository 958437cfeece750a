package io.quorumlog.controller.placement;

import java.util.Comparator;

/**
 * Classifies loads relative to the cluster's mean. The gaps between the three thresholds of
 * pressure are the hysteresis: no move that saves requests makes a broker hot, and noise cannot
 * undo a relief.
 */
final class LoadScale {
  /** A broker above this pressure is relieved. */
  static final double HOT_PRESSURE = 1.35;

  /** A relief ends at this pressure, and a move that saves requests may raise a broker to it. */
  static final double FULL_PRESSURE = 1.22;

  /** One step of a relief aims at this pressure, and may raise another broker to it. */
  static final double TARGET_PRESSURE = 1.15;

  /** One topic should supply at most this part of a broker's load as a leader. */
  private static final double MAX_TOPIC_SHARE = 0.5;

  /**
   * A topic that a relief has widened is narrowed only after its load has fallen by this factor.
   */
  private static final double NARROWING_MARGIN = 1.25;

  /** No move is made for a saving below this part of the minimum load. */
  private static final double MIN_GAIN_SHARE = 0.002;

  /** Each partition that moves stalls its clients briefly, so larger moves must save more. */
  private static final double PARTITIONS_PER_SAVING = 50;

  /** The load at which the pressure is 1: the mean, or more in a cluster with little traffic. */
  final double referenceLoad;

  final double minGain;
  private final double meanLeaderLoad;
  private final PlacementConfig config;

  /** No broker below {@code minLoad} is hot. */
  LoadScale(ClusterModel model, double minLoad) {
    config = model.config;
    referenceLoad = Math.max(model.computeMeanLoad(), minLoad / HOT_PRESSURE);
    minGain = MIN_GAIN_SHARE * minLoad;
    meanLeaderLoad = model.computeMeanLeaderLoad();
  }

  double computePressure(BrokerModel broker) {
    return computePressure(broker, 0, 0);
  }

  /**
   * Returns the higher of the broker's relative load and its machine's, after the given additions.
   * The mean of n brokers varies less than one broker does, so its excess counts sqrt(n) times.
   */
  double computePressure(BrokerModel broker, double addedLoad, double addedHostLoad) {
    int brokerCount = Math.max(1, broker.host.brokerCount);
    double capacity = referenceLoad / broker.host.costFactor;
    double hostExcess = (broker.host.load + addedHostLoad) / (brokerCount * capacity) - 1;
    return Math.max((broker.load + addedLoad) / capacity, 1 + hostExcess * Math.sqrt(brokerCount));
  }

  /** Returns the saving that justifies the move of {@code partitionCount} partitions. */
  double computeMinSaving(int partitionCount) {
    return 2 * minGain * Math.max(1, partitionCount / PARTITIONS_PER_SAVING);
  }

  /** Returns whether a move of the topic could pay off, if it saved a request for each batch. */
  boolean hasTraffic(TopicModel topic) {
    return topic.batchRate * TrafficCost.REQUEST_MICROS
        > computeMinSaving(topic.getPartitionCount());
  }

  /** Orders brokers by their own load and their machine's together, lowest first. */
  Comparator<BrokerModel> compareLoads() {
    return Comparator.comparingDouble(
        broker ->
            broker.host.costFactor
                * (broker.load + broker.host.load / Math.max(1, broker.host.brokerCount)));
  }

  /** Returns the number of leaders that the traffic of {@code topic} calls for. */
  int computeLeaderCount(TopicModel topic) {
    return computeLeaderCount(topic, topic.leaderLoad);
  }

  /** Returns the most leaders that a relief may give {@code topic}. */
  int computeMaxLeaderCount(TopicModel topic) {
    return 2 * computeLeaderCount(topic);
  }

  boolean isTooWide(TopicModel topic, int leaderCount) {
    return leaderCount > 2 * computeLeaderCount(topic, NARROWING_MARGIN * topic.leaderLoad);
  }

  private int computeLeaderCount(TopicModel topic, double load) {
    int loadCount = load == 0 ? 0 : (int) Math.ceil(load / (MAX_TOPIC_SHARE * meanLeaderLoad));
    return Math.clamp(
        loadCount,
        config.computeMinLeaderCount(topic.getPartitionCount()),
        topic.getPartitionCount());
  }
}
