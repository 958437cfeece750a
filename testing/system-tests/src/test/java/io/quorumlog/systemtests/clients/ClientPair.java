package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/** A producer and a group member of one client library, on a topic of their own. */
final class ClientPair implements Workload {
  private static final int KEY_COUNT = 50;

  /**
   * kcat reads its input in blocks of 1,024 bytes, so a value of this size waits for at most one
   * other.
   */
  private static final String PADDING = "-".repeat(1024);

  private final TemporaryCluster cluster;
  private final Profile profile;
  private final ClientProcess producer;
  private final ClientProcess consumer;
  private int sentCount;

  /** What a client library promises through a failover, beyond delivering every record. */
  enum Promise {
    /** Each record is stored once, and in order. */
    IDEMPOTENCE,
    /** The producer prints every acknowledgement. */
    OFFSETS,
    /** The member keeps its first assignment, and reads each record once. */
    NO_REBALANCE
  }

  /** The name is also that of the topic and of the group. */
  record Profile(
      String name,
      Driver driver,
      String producerSettings,
      String consumerSettings,
      Set<Promise> promises) {
    List<String> listProducerSettings() {
      return joinSettings(producerSettings, List.of());
    }

    List<String> listConsumerSettings() {
      return joinSettings(consumerSettings, List.of());
    }

    @Override
    public String toString() {
      return name;
    }
  }

  /** Both clients get {@code commonSettings} and connect to {@code servers}. */
  ClientPair(TemporaryCluster cluster, Profile profile, String servers, List<String> commonSettings)
      throws Exception {
    this.cluster = cluster;
    this.profile = profile;
    Clients.createTopic(cluster, profile.name(), Topics.PARTITION_COUNT);
    producer =
        profile
            .driver()
            .startProducer(
                servers, profile.name(), joinSettings(profile.producerSettings(), commonSettings));
    consumer =
        profile
            .driver()
            .startConsumer(
                servers, profile.name(), joinSettings(profile.consumerSettings(), commonSettings));
  }

  @Override
  public synchronized void sendRecord() throws IOException {
    producer.sendRecord("key-" + sentCount % KEY_COUNT, sentCount + PADDING);
    sentCount++;
  }

  @Override
  public void waitForProgress() throws Exception {
    int firstNumber = getSentCount();
    consumer.waitUntil(
        "every partition delivers a new record",
        () -> {
          producer.requireRunning();
          return consumer.getDeliveries().stream()
                  .filter(delivery -> parseNumber(delivery) >= firstNumber)
                  .map(Delivery::partitionIndex)
                  .distinct()
                  .count()
              == Topics.PARTITION_COUNT;
        });
  }

  @Override
  public void verifyResults() throws Exception {
    producer.stop();
    List<Delivery> log = Topics.readLog(cluster, profile.name());
    Set<Delivery> stored = Set.copyOf(log);
    consumer.waitUntil(
        "the whole log is read",
        () -> Set.copyOf(consumer.getDeliveries()).size() >= stored.size());
    List<ClientProcess.Rebalance> rebalances = consumer.getRebalances();
    consumer.stop();

    assertThat(log.stream().map(Delivery::value).collect(Collectors.toSet()))
        .as("stored values")
        .isEqualTo(
            IntStream.range(0, getSentCount())
                .mapToObj(number -> number + PADDING)
                .collect(Collectors.toSet()));
    assertThat(producer.getDeliveries()).as("acknowledgements").allMatch(stored::contains);
    assertThat(consumer.getDeliveries()).as("consumed records").allMatch(stored::contains);
    verifyCommittedOffsets(log);
    if (profile.promises().contains(Promise.IDEMPOTENCE)) {
      assertThat(log.size()).as("stored records").isEqualTo(getSentCount());
      groupByPartition(log)
          .values()
          .forEach(
              records ->
                  assertThat(records.stream().map(ClientPair::parseNumber).toList())
                      .as("stored order")
                      .isSorted());
    }
    if (profile.promises().contains(Promise.OFFSETS)) {
      assertThat(producer.getDeliveries().size()).as("acknowledgements").isEqualTo(getSentCount());
    }
    if (profile.promises().contains(Promise.NO_REBALANCE)) {
      assertThat(rebalances).as(consumer::getLog).hasSizeLessThanOrEqualTo(1);
      assertThat(groupByPartition(consumer.getDeliveries()).equals(groupByPartition(log)))
          .as("each record is read once and in order")
          .isTrue();
    }
  }

  @Override
  public void close() {
    producer.close();
    consumer.close();
  }

  private void verifyCommittedOffsets(List<Delivery> log) throws Exception {
    Map<Integer, Long> committedOffsets = new TreeMap<>();
    try (Admin admin = Clients.createAdmin(cluster)) {
      admin
          .listConsumerGroupOffsets(profile.name())
          .partitionsToOffsetAndMetadata()
          .get()
          .forEach(
              (partition, committed) ->
                  committedOffsets.put(partition.partition(), committed.offset()));
    }
    assertThat(committedOffsets)
        .as(() -> "committed offsets; the log:\n" + consumer.getLog())
        .isEqualTo(
            log.stream()
                .collect(Collectors.groupingBy(Delivery::partitionIndex, Collectors.counting())));
  }

  private synchronized int getSentCount() {
    return sentCount;
  }

  private static Map<Integer, List<Delivery>> groupByPartition(List<Delivery> deliveries) {
    return deliveries.stream().collect(Collectors.groupingBy(Delivery::partitionIndex));
  }

  private static int parseNumber(Delivery delivery) {
    return Integer.parseInt(delivery.value(), 0, delivery.value().indexOf('-'), 10);
  }

  private static List<String> joinSettings(String settings, List<String> commonSettings) {
    return Stream.concat(
            Stream.of(settings.split(" ", -1)).filter(setting -> !setting.isEmpty()),
            commonSettings.stream())
        .toList();
  }
}
