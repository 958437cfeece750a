package io.quorumlog.controller.balancer;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.protocol.load.LoadReport.ClientTraffic;
import io.quorumlog.protocol.load.LoadReport.TopicTraffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Topics and clients with fixed mean rates, and the noisy load reports that they cause. */
final class SyntheticLoad {
  static final int INTERVAL_SECONDS = 5;
  private static final int RETENTION_SECONDS = 120;
  private static final double LINGER_SECONDS = 0.005;
  private static final double FETCH_TICK_SECONDS = 0.016;

  final List<Topic> topics = new ArrayList<>();

  /** Scales all rates. */
  double rateFactor = 1;

  long freeDiskBytes = 1L << 40;

  /** The brokers that report twice the CPU time. Without any, none reports its CPU time. */
  final Set<Integer> slowBrokerIds = new HashSet<>();

  private final Random random;

  /** A topic with the records per second of each partition. */
  static final class Topic {
    final String name;
    final int application;
    final double[] recordRates;
    final int recordBytes;

    /** The part of the records that each producer writes. */
    final Map<String, Double> writerShares = new LinkedHashMap<>();

    final List<String> readers = new ArrayList<>();

    Topic(String name, int application, double[] recordRates, int recordBytes) {
      this.name = name;
      this.application = application;
      this.recordRates = recordRates;
      this.recordBytes = recordBytes;
      readers.addAll(List.of("first-" + name, "second-" + name));
    }

    double sumRates() {
      return Arrays.stream(recordRates).sum();
    }
  }

  /** What one client exchanges with one broker, by index into the broker's report. */
  private record Uses(IntList topicIndexes, LongArrayList writeCounts, LongArrayList readCounts) {}

  SyntheticLoad(long seed) {
    random = new Random(seed);
  }

  /** Adds topics of 50 partitions with Zipf-distributed rates, which six producers all write. */
  void addKeyedApplication(int application, int topicCount, double recordRate) {
    double[] rates = drawZipfRates(topicCount * 50, recordRate);
    for (int index = 0; index < topicCount; index++) {
      addTopic(application, Arrays.copyOfRange(rates, 50 * index, 50 * index + 50), 200, 6);
    }
  }

  /**
   * Adds topics of 10 to 1,000 partitions whose rates span four orders of magnitude. The higher
   * {@code sizeSkew}, the more of them are small.
   */
  void addMixedApplication(int application, int topicCount, double recordRate, int sizeSkew) {
    double[] weights = random.doubles(topicCount).map(value -> Math.pow(10, 4 * value)).toArray();
    for (double weight : weights) {
      addTopic(
          application,
          drawZipfRates(
              (int) (10 * Math.pow(100, Math.pow(random.nextDouble(), sizeSkew))),
              recordRate * weight / Arrays.stream(weights).sum()),
          100 << random.nextInt(4),
          Math.max(2, (int) (recordRate / 10_000)));
    }
  }

  /** Lets producers of other applications write a tenth of each topic, and one group read all. */
  void addCrossTraffic() {
    for (Topic topic : topics) {
      topic.writerShares.replaceAll((_, share) -> 0.9 * share);
      for (int count = 0; count < 4; count++) {
        topic.writerShares.merge(
            "producer-%d-0".formatted(topics.get(random.nextInt(topics.size())).application),
            0.025,
            Double::sum);
      }
      topic.readers.add("mirror");
    }
  }

  List<LoadReport> createReports(ClusterImage image) {
    Map<Integer, List<TopicTraffic>> trafficByBroker = new TreeMap<>();
    Map<Integer, Map<String, Uses>> usesByBroker = new HashMap<>();
    image.getBrokers().stream()
        .filter(broker -> broker.state() == BrokerRegistration.State.ACTIVE)
        .forEach(broker -> trafficByBroker.put(broker.brokerId(), new ArrayList<>()));
    for (Topic topic : topics) {
      TopicImage metadata = image.getTopic(topic.name);
      groupByLeader(metadata)
          .forEach(
              (leaderId, indexes) -> {
                List<TopicTraffic> traffic = trafficByBroker.get(leaderId);
                if (traffic != null) {
                  TopicTraffic reported =
                      drawTraffic(topic, metadata.getId(), indexes.toIntArray());
                  long batchCount = Arrays.stream(reported.batchesIn()).sum();
                  Map<String, Uses> uses =
                      usesByBroker.computeIfAbsent(leaderId, _ -> new LinkedHashMap<>());
                  topic.writerShares.forEach(
                      (name, share) ->
                          addUse(uses, name, traffic.size(), drawCount(share * batchCount), 0));
                  topic.readers.forEach(name -> addUse(uses, name, traffic.size(), 0, batchCount));
                  traffic.add(reported);
                }
              });
    }
    Map<Integer, Double> batchRates = slowBrokerIds.isEmpty() ? Map.of() : computeBatchRates(image);
    List<LoadReport> reports = new ArrayList<>();
    trafficByBroker.forEach(
        (brokerId, traffic) -> {
          List<ClientTraffic> clients = new ArrayList<>();
          usesByBroker
              .getOrDefault(brokerId, Map.of())
              .forEach(
                  (name, uses) ->
                      clients.add(
                          new ClientTraffic(
                              new ClientIdentity("User:test", name, "client-host"),
                              "",
                              0,
                              0,
                              uses.topicIndexes.toIntArray(),
                              uses.writeCounts.toLongArray(),
                              uses.readCounts.toLongArray())));
          // A fixed cost that is above the balancer's assumption, and a cost for each batch.
          double cpuShare =
              batchRates.isEmpty()
                  ? 0
                  : (0.08 + 15e-6 * batchRates.getOrDefault(brokerId, 0.0))
                      * (slowBrokerIds.contains(brokerId) ? 2 : 1)
                      * random.nextDouble(0.85, 1.15);
          reports.add(
              new LoadReport(
                  brokerId,
                  TimeUnit.SECONDS.toNanos(INTERVAL_SECONDS),
                  (long) (cpuShare * INTERVAL_SECONDS * 1e9),
                  freeDiskBytes,
                  traffic,
                  clients,
                  CatchUpProgress.NONE));
        });
    return reports;
  }

  /** Returns the requests per second that all clients send under the leaders of {@code image}. */
  double computeRequestRate(ClusterImage image) {
    Map<List<Object>, Double> writeRates = new HashMap<>();
    Map<List<Object>, Double> readRates = new HashMap<>();
    for (Topic topic : topics) {
      groupByLeader(image.getTopic(topic.name))
          .forEach(
              (leaderId, indexes) -> {
                double rate =
                    rateFactor
                        * indexes.intStream().mapToDouble(index -> topic.recordRates[index]).sum();
                topic.writerShares.forEach(
                    (name, share) ->
                        writeRates.merge(List.of(name, leaderId), share * rate, Double::sum));
                topic.readers.forEach(
                    name -> readRates.merge(List.of(name, leaderId), rate, Double::sum));
              });
    }
    return writeRates.values().stream().mapToDouble(rate -> coalesce(rate, LINGER_SECONDS)).sum()
        + readRates.values().stream().mapToDouble(rate -> coalesce(rate, FETCH_TICK_SECONDS)).sum();
  }

  /** Returns the batches per second of each broker. Those of a follower count half. */
  Map<Integer, Double> computeBatchRates(ClusterImage image) {
    Map<Integer, Double> rates = new HashMap<>();
    for (Topic topic : topics) {
      TopicImage metadata = image.getTopic(topic.name);
      for (int index = 0; index < topic.recordRates.length; index++) {
        for (int brokerId : metadata.getPartition(index).replicas()) {
          rates.merge(
              brokerId,
              computeBatchRate(topic, index) * (brokerId == metadata.getLeaderId(index) ? 1 : 0.5),
              Double::sum);
        }
      }
    }
    return rates;
  }

  static Map<Integer, IntList> groupByLeader(TopicImage topic) {
    Map<Integer, IntList> groups = new TreeMap<>();
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      groups.computeIfAbsent(topic.getLeaderId(index), _ -> new IntArrayList()).add(index);
    }
    return groups;
  }

  private void addTopic(int application, double[] rates, int recordBytes, int producerCount) {
    var topic =
        new Topic("t" + Long.toHexString(random.nextLong()), application, rates, recordBytes);
    for (int index = 0; index < producerCount; index++) {
      topic.writerShares.put("producer-%d-%d".formatted(application, index), 1.0 / producerCount);
    }
    topics.add(topic);
  }

  private double[] drawZipfRates(int count, double totalRate) {
    double weightSum = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    List<Double> rates =
        IntStream.rangeClosed(1, count)
            .mapToObj(rank -> totalRate / weightSum / rank)
            .collect(Collectors.toList());
    Collections.shuffle(rates, random);
    return rates.stream().mapToDouble(Double::doubleValue).toArray();
  }

  /** On top of the counting noise, each sample is up to 5% off. */
  private TopicTraffic drawTraffic(Topic topic, UUID topicId, int[] indexes) {
    double seconds = INTERVAL_SECONDS * random.nextDouble(0.95, 1.05);
    long[] batches =
        Arrays.stream(indexes)
            .mapToLong(index -> drawCount(seconds * computeBatchRate(topic, index)))
            .toArray();
    long[] records =
        Arrays.stream(indexes)
            .mapToLong(index -> drawCount(seconds * rateFactor * topic.recordRates[index]))
            .toArray();
    return new TopicTraffic(
        topicId,
        topic.readers.size(),
        indexes,
        batches,
        records,
        multiply(records, topic.recordBytes),
        multiply(records, topic.readers.size()),
        multiply(records, topic.recordBytes * topic.readers.size()),
        Arrays.stream(indexes)
            .mapToLong(
                index -> (long) (topic.recordRates[index] * topic.recordBytes * RETENTION_SECONDS))
            .toArray());
  }

  private double computeBatchRate(Topic topic, int index) {
    double batchRate = 0;
    for (double share : topic.writerShares.values()) {
      batchRate += coalesce(share * rateFactor * topic.recordRates[index], LINGER_SECONDS);
    }
    return batchRate;
  }

  private long drawCount(double mean) {
    return Math.max(0, Math.round(random.nextGaussian(mean, Math.sqrt(mean))));
  }

  private static long[] multiply(long[] values, int factor) {
    return Arrays.stream(values).map(value -> value * factor).toArray();
  }

  private static double coalesce(double rate, double windowSeconds) {
    return rate / (1 + rate * windowSeconds);
  }

  private static void addUse(
      Map<String, Uses> usesByClient,
      String name,
      int topicIndex,
      long writeCount,
      long readCount) {
    Uses uses =
        usesByClient.computeIfAbsent(
            name, _ -> new Uses(new IntArrayList(), new LongArrayList(), new LongArrayList()));
    uses.topicIndexes.add(topicIndex);
    uses.writeCounts.add(writeCount);
    uses.readCounts.add(readCount);
  }
}
