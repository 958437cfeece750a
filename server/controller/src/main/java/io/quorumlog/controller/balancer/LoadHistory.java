package io.quorumlog.controller.balancer;

import io.quorumlog.controller.placement.PartitionRates;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.protocol.load.LoadReport.TopicTraffic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** The traffic of each partition, as an exponential moving average of the brokers' reports. */
final class LoadHistory {
  /** The weight of the latest sample. A step in the load is 80% visible after three samples. */
  private static final float SAMPLE_WEIGHT = 0.4f;

  /** A rate below this is set to 0, so that a topic which has fallen idle counts as idle. */
  private static final float MIN_RATE = 0.01f;

  /** A rise of all traffic to this multiple of its peak runs code that is not yet compiled. */
  private static final double SURGE_FACTOR = 4;

  /** Fewer batches per second and broker leave the cores to the compilers. */
  private static final double MIN_SURGE_BATCH_RATE = 500;

  private final Map<UUID, PartitionRates> ratesByTopicId = new HashMap<>();
  private int sampleCount;
  private boolean isIdle;
  private double peakBatchRate;
  private boolean isSurge;

  int getSampleCount() {
    return sampleCount;
  }

  /** Returns whether the latest sample had no client, so that a plan could improve nothing. */
  boolean isIdle() {
    return isIdle;
  }

  /** Returns whether the latest sample had far more traffic than any earlier one. */
  boolean isSurge() {
    return isSurge;
  }

  PartitionRates getRates(TopicImage topic) {
    PartitionRates rates = ratesByTopicId.get(topic.getId());
    return rates == null ? PartitionRates.createIdle(topic.getPartitionCount()) : rates;
  }

  /** Adds one sample. A partition that no report lists had no traffic, and keeps its size. */
  void addSample(ClusterImage image, List<LoadReport> reports) {
    isIdle = reports.stream().allMatch(report -> report.clients().isEmpty());
    double batchRate = reports.stream().mapToDouble(LoadHistory::sumBatchRates).sum();
    isSurge =
        sampleCount > 0
            && batchRate
                > Math.max(SURGE_FACTOR * peakBatchRate, MIN_SURGE_BATCH_RATE * reports.size());
    peakBatchRate = Math.max(peakBatchRate, batchRate);
    // Until enough samples exist, each has the same weight.
    float weight = Math.max(SAMPLE_WEIGHT, 1f / ++sampleCount);
    ratesByTopicId.keySet().removeIf(topicId -> image.getTopic(topicId) == null);
    ratesByTopicId.replaceAll(
        (topicId, rates) ->
            decayRates(
                rates,
                Objects.requireNonNull(image.getTopic(topicId)).getPartitionCount(),
                1 - weight));
    for (LoadReport report : reports) {
      for (TopicTraffic traffic : report.topics()) {
        TopicImage topic = image.getTopic(traffic.topicId());
        if (topic != null) {
          ratesByTopicId.compute(
              topic.getId(),
              (_, rates) ->
                  addTraffic(
                      rates == null ? createRates(topic.getPartitionCount()) : rates,
                      report,
                      traffic,
                      weight));
        }
      }
    }
  }

  private static double sumBatchRates(LoadReport report) {
    return report.convertToRate(
        report.topics().stream().mapToLong(topic -> Arrays.stream(topic.batchesIn()).sum()).sum());
  }

  private static PartitionRates addTraffic(
      PartitionRates rates, LoadReport report, TopicTraffic traffic, float weight) {
    for (int row = 0; row < traffic.partitionIndexes().length; row++) {
      int index = traffic.partitionIndexes()[row];
      if (index < rates.batchRates().length) {
        rates.batchRates()[index] +=
            weight * (float) report.convertToRate(traffic.batchesIn()[row]);
        rates.bytesInRates()[index] +=
            weight * (float) report.convertToRate(traffic.bytesIn()[row]);
        rates.bytesOutRates()[index] +=
            weight * (float) report.convertToRate(traffic.bytesOut()[row]);
        // A former leader reports the traffic that it had, and no size.
        if (traffic.sizeBytes()[row] > 0) {
          rates.sizeBytes()[index] = traffic.sizeBytes()[row];
        }
      }
    }
    return new PartitionRates(
        rates.batchRates(),
        rates.bytesInRates(),
        rates.bytesOutRates(),
        rates.sizeBytes(),
        Math.max(rates.readerCount(), traffic.readerCount()));
  }

  private static PartitionRates createRates(int partitionCount) {
    return new PartitionRates(
        new float[partitionCount],
        new float[partitionCount],
        new float[partitionCount],
        new long[partitionCount],
        0);
  }

  private static PartitionRates decayRates(PartitionRates rates, int partitionCount, float factor) {
    long[] sizes = rates.sizeBytes();
    return new PartitionRates(
        decayColumn(rates.batchRates(), partitionCount, factor),
        decayColumn(rates.bytesInRates(), partitionCount, factor),
        decayColumn(rates.bytesOutRates(), partitionCount, factor),
        sizes.length == partitionCount ? sizes : Arrays.copyOf(sizes, partitionCount),
        0);
  }

  private static float[] decayColumn(float[] column, int partitionCount, float factor) {
    float[] decayed =
        column.length == partitionCount ? column : Arrays.copyOf(column, partitionCount);
    for (int index = 0; index < decayed.length; index++) {
      decayed[index] = decayed[index] < MIN_RATE ? 0 : decayed[index] * factor;
    }
    return decayed;
  }
}
