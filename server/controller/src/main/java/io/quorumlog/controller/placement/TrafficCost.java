package io.quorumlog.controller.placement;

import java.util.Arrays;

/**
 * Estimates the CPU time that traffic costs a broker, in microseconds per second. Only the ratios
 * steer the balancer; journal/cells-and-balancer.md says where they come from.
 *
 * <p>A partition's cost does not depend on its placement, so a move changes no other estimate, and
 * the balancer does not react to its own moves.
 */
final class TrafficCost {
  /** One request and its response, with their system calls and wake-ups. */
  static final double REQUEST_MICROS = 20;

  private static final double LEADER_BATCH_MICROS = 10;
  private static final double FOLLOWER_BATCH_MICROS = 6;
  private static final double FETCHED_PARTITION_MICROS = 1.5;
  private static final double LEADER_BYTE_MICROS = 0.003;
  private static final double OTHER_BYTE_MICROS = 0.001;

  /** The time over which a producer gathers batches for one broker: Java's default linger.ms. */
  private static final double PRODUCE_WINDOW_SECONDS = 0.005;

  /** The time over which a busy broker gathers records for one consumer. */
  private static final double FETCH_WINDOW_SECONDS = 0.016;

  /** The requests that a consumer sends to a broker without records, at the default wait. */
  static final double IDLE_FETCH_RATE = 2;

  private TrafficCost() {}

  /** Returns the requests per second of a producer that sends {@code batchRate} to one broker. */
  static double computeProduceRate(double batchRate) {
    return batchRate / (1 + batchRate * PRODUCE_WINDOW_SECONDS);
  }

  /** Returns the requests per second of a consumer for which one broker has {@code batchRate}. */
  static double computeFetchRate(double batchRate) {
    return batchRate / (1 + batchRate * FETCH_WINDOW_SECONDS);
  }

  /** Returns what each partition costs its leader, with its share of the topic's fetch requests. */
  static double[] computeLeaderCosts(PartitionRates traffic) {
    double topicRate = traffic.sumBatchRates();
    double requestMicrosPerBatch =
        topicRate == 0
            ? 0
            : REQUEST_MICROS * traffic.readerCount() * computeFetchRate(topicRate) / topicRate;
    double[] costs = new double[traffic.batchRates().length];
    Arrays.setAll(
        costs,
        index ->
            traffic.batchRates()[index] * (LEADER_BATCH_MICROS + requestMicrosPerBatch)
                + traffic.readerCount()
                    * computeFetchRate(traffic.batchRates()[index])
                    * FETCHED_PARTITION_MICROS
                + traffic.bytesInRates()[index] * LEADER_BYTE_MICROS
                + traffic.bytesOutRates()[index] * OTHER_BYTE_MICROS);
    return costs;
  }

  /** Returns what each partition costs each of its followers. */
  static double[] computeFollowerCosts(PartitionRates traffic) {
    double[] costs = new double[traffic.batchRates().length];
    Arrays.setAll(
        costs,
        index ->
            traffic.batchRates()[index] * FOLLOWER_BATCH_MICROS
                + traffic.bytesInRates()[index] * OTHER_BYTE_MICROS);
    return costs;
  }
}
