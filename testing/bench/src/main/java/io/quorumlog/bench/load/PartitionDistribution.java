package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.DriverPlan;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.WeightedSampler;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Where the producers of each application send their records. Immutable. */
final class PartitionDistribution {
  private final DriverPlan plan;
  private final double[] shares;
  private final double crossingShare;
  private final Map<Integer, WeightedSampler> samplersByApplication = new HashMap<>();

  /**
   * @param shares each partition's share of the workload's records
   * @param crossingShare how much of each partition's records the other applications write
   */
  PartitionDistribution(DriverPlan plan, double[] shares, double crossingShare) {
    this.plan = plan;
    this.shares = shares;
    this.crossingShare = crossingShare;
    plan.producerApplications()
        .forEach(
            application -> samplersByApplication.computeIfAbsent(application, this::createSampler));
  }

  /** Returns the sampler of a producer's partition indexes. */
  WeightedSampler getSampler(int application) {
    return Objects.requireNonNull(samplersByApplication.get(application));
  }

  double getTotalShare() {
    return samplersByApplication.values().stream()
        .mapToDouble(WeightedSampler::getTotalWeight)
        .sum();
  }

  /** Returns the topic whose share of the workload's records is closest to {@code share}. */
  int findTopicIndex(double share) {
    TopicSet topics = plan.topics();
    double[] topicShares = new double[topics.getNames().size()];
    for (int index = 0; index < shares.length; index++) {
      topicShares[topics.getTopicIndex(index)] += shares[index];
    }
    return Collections.min(
        IntStream.range(0, topicShares.length).boxed().toList(),
        Comparator.comparingDouble(index -> Math.abs(topicShares[index] - share)));
  }

  PartitionDistribution multiplyTopic(int topicIndex, double factor) {
    return new PartitionDistribution(
        plan,
        IntStream.range(0, shares.length)
            .mapToDouble(
                index ->
                    shares[index] * (plan.topics().getTopicIndex(index) == topicIndex ? factor : 1))
            .toArray(),
        crossingShare);
  }

  /** A topic whose application has no producer here is written by all applications alike. */
  private WeightedSampler createSampler(int application) {
    var applications = plan.producerApplications().stream().distinct().toList();
    double[] weights = new double[shares.length];
    for (int index = 0; index < weights.length; index++) {
      int owner = plan.topics().getTopic(index).applicationIndex();
      double fraction;
      if (applications.size() == 1 || !applications.contains(owner)) {
        fraction = 1.0 / applications.size();
      } else {
        fraction =
            owner == application ? 1 - crossingShare : crossingShare / (applications.size() - 1);
      }
      weights[index] = shares[index] * fraction;
    }
    return new WeightedSampler(weights);
  }
}
