package io.quorumlog.bench.workload;

import io.quorumlog.bench.workload.TopicSet.Topic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * What one driver of one shard writes and reads. Every shard derives its part from the same seed.
 *
 * @param topics the topics that its producers write to
 * @param partitionShares the share of the whole workload's records that it sends to each partition
 * @param producerApplications the application of each of its producers
 * @param firstProducerIndex the index of its first producer among all that write to {@code topics}
 * @param writerCount the producers of all shards that write to {@code topics}
 */
public record DriverPlan(
    TopicSet topics,
    double[] partitionShares,
    List<Integer> producerApplications,
    int firstProducerIndex,
    int writerCount,
    int shardNumber) {

  /** The two kinds of client. */
  public enum Driver {
    STOCK("stock"),
    LEAN("lean");

    private final String label;

    Driver(String label) {
      this.label = label;
    }
  }

  /** One driver's topics of one application, and each partition's share of all records. */
  private record Application(
      int index, int shardNumber, List<Topic> topics, double[] shares, int producerCount) {}

  public static DriverPlan planDriver(Workload workload, Driver driver, Shard shard, long seed) {
    int applicationCount =
        workload.applicationSizes().isEmpty() ? shard.count() : workload.applicationSizes().size();
    List<Topic> topics = new ArrayList<>();
    DoubleStream.Builder shares = DoubleStream.builder();
    List<Integer> producerApplications = new ArrayList<>();
    int firstProducerIndex = 0;
    int writerCount = 0;
    for (int index = 0; index < applicationCount && shard.number() > 0; index++) {
      if (workload.scattered() || index % shard.count() + 1 == shard.number()) {
        Application application = planApplication(workload, driver, index, shard.count(), seed);
        topics.addAll(application.topics);
        int writingShardCount = workload.scattered() ? shard.count() : 1;
        Arrays.stream(application.shares).forEach(share -> shares.add(share / writingShardCount));
        if (application.shardNumber == shard.number()) {
          firstProducerIndex = producerApplications.isEmpty() ? writerCount : firstProducerIndex;
          producerApplications.addAll(
              Collections.nCopies(application.producerCount, application.index));
        }
        writerCount += application.producerCount;
      }
    }
    return new DriverPlan(
        new TopicSet(topics),
        shares.build().toArray(),
        producerApplications,
        firstProducerIndex,
        writerCount,
        shard.number());
  }

  /** Returns the topics that this shard creates, and that its groups read. */
  public List<Topic> listOwnTopics() {
    return topics.getTopics().stream().filter(topic -> topic.shardNumber() == shardNumber).toList();
  }

  public boolean isOwnPartition(int partitionIndex) {
    return topics.getTopic(partitionIndex).shardNumber() == shardNumber;
  }

  public boolean isOwnProducer(int producerIndex) {
    return producerIndex >= firstProducerIndex
        && producerIndex < firstProducerIndex + producerApplications.size();
  }

  private static Application planApplication(
      Workload workload, Driver driver, int index, int shardCount, long seed) {
    var random = new SplittableRandom((seed * 1_000_003 + index) * 2 + driver.ordinal());
    int allTopicCount = getPart(workload, workload.topics(), index, shardCount);
    int leanTopicCount =
        Math.clamp(
            Math.round(allTopicCount * workload.leanShare()), 0, Math.max(0, allTopicCount - 1));
    int topicCount = driver == Driver.LEAN ? leanTopicCount : allTopicCount - leanTopicCount;
    int shardNumber = index % shardCount + 1;
    List<Topic> topics = new ArrayList<>();
    for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
      String name =
          workload.randomTopicNames()
              ? HexFormat.of().toHexDigits(random.nextLong())
              : "bench-%d-%s%d-%d".formatted(seed, driver.label, index + 1, topicIndex);
      double growth = (double) workload.getMaxPartitionCount() / workload.partitionsPerTopic();
      int partitionCount =
          (int) Math.round(workload.partitionsPerTopic() * Math.pow(growth, random.nextDouble()));
      topics.add(new Topic(name, partitionCount, index, shardNumber));
    }
    double[] weights = drawWeights(workload, topics, random);
    int producerCount =
        getPart(
            workload,
            driver == Driver.LEAN ? workload.leanProducers() : workload.producers(),
            index,
            shardCount);
    return new Application(
        index,
        shardNumber,
        topics,
        scaleWeights(weights, (double) topicCount / workload.topics()),
        topicCount == 0 ? 0 : Math.max(1, producerCount));
  }

  /** Returns the part of {@code total} that falls to one application. */
  private static int getPart(Workload workload, int total, int applicationIndex, int shardCount) {
    List<Integer> sizes = workload.applicationSizes();
    if (sizes.isEmpty()) {
      return new Shard(applicationIndex + 1, shardCount).getPart(total);
    }
    long totalSize = sizes.stream().mapToLong(size -> size).sum();
    long earlierSize = sizes.stream().limit(applicationIndex).mapToLong(size -> size).sum();
    return (int)
        (total * (earlierSize + sizes.get(applicationIndex)) / totalSize
            - total * earlierSize / totalSize);
  }

  /** The skew is over all partitions, or within each topic if topics have rates of their own. */
  private static double[] drawWeights(
      Workload workload, List<Topic> topics, SplittableRandom random) {
    if (workload.topicRateDecades() == 0) {
      return WeightedSampler.createZipfWeights(
          topics.stream().mapToInt(Topic::partitionCount).sum(), workload.zipfExponent(), random);
    }
    return IntStream.range(0, topics.size())
        .mapToObj(
            index ->
                scaleWeights(
                    WeightedSampler.createZipfWeights(
                        topics.get(index).partitionCount(), workload.zipfExponent(), random),
                    Math.pow(10, random.nextDouble(workload.topicRateDecades()))))
        .flatMapToDouble(Arrays::stream)
        .toArray();
  }

  private static double[] scaleWeights(double[] weights, double expectedSum) {
    double factor = expectedSum / Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight * factor).toArray();
  }
}
