package io.quorumlog.controller.placement;

import java.util.Map;

/**
 * The topics that one client writes, or those that it reads. A client that does both is two of
 * these, as it has separate requests for each.
 *
 * @param batchRates the batches per second that it writes to or receives from each topic
 */
public record ClientModel(String name, boolean isWriter, Map<TopicModel, Double> batchRates) {
  /** Returns its requests per second to a broker with which it exchanges {@code batchRate}. */
  double computeRequestRate(double batchRate) {
    return isWriter
        ? TrafficCost.computeProduceRate(batchRate)
        : TrafficCost.computeFetchRate(batchRate);
  }
}
