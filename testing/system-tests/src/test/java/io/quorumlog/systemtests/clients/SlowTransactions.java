package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A transactional producer whose transaction is open, with records, between all steps of a test.
 */
final class SlowTransactions implements Workload {
  private static final int RECORDS_PER_STEP = 20;

  private final TemporaryCluster cluster;
  private final String name;
  private final boolean sendsOffsets;
  private final ClientProcess producer;
  private int sentCount;
  private int commitCount;

  /** {@code name} is that of the topic, the group and the transactional id. */
  SlowTransactions(TemporaryCluster cluster, String name, Driver driver, List<String> settings)
      throws Exception {
    this.cluster = cluster;
    this.name = name;
    sendsOffsets = driver != Driver.KAFKA_PYTHON && driver != Driver.AIOKAFKA;
    Clients.createTopic(cluster, name, Topics.PARTITION_COUNT);
    producer = driver.startTransactor(cluster.getBootstrapServers(), name, settings);
  }

  /** KafkaJS repeats no request to a coordinator that has just moved, so only the steps send. */
  @Override
  public void sendRecord() {}

  @Override
  public void waitForProgress() throws Exception {
    commitTransaction();
    sendRecords();
    producer.waitUntil(
        "all records are acknowledged", () -> producer.getDeliveries().size() == sentCount);
  }

  @Override
  public void verifyResults() throws Exception {
    commitTransaction();
    producer.stop();

    try (Admin admin = Clients.createAdmin(cluster)) {
      var offsets =
          admin.listConsumerGroupOffsets(
              name, new ListConsumerGroupOffsetsOptions().requireStable(true));
      assertThat(offsets.partitionsToOffsetAndMetadata().get().values())
          .as("the committed offset")
          .extracting(OffsetAndMetadata::offset)
          .isEqualTo(sendsOffsets ? List.of((long) commitCount) : List.of());
    }
    Clients.waitUntil(
        "the last markers are written", () -> Topics.readLog(cluster, name).size() >= sentCount);
    assertThat(Topics.readLog(cluster, name))
        .containsExactlyInAnyOrderElementsOf(producer.getDeliveries())
        .extracting(Delivery::value)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, sentCount).mapToObj(Integer::toString).toList());
  }

  @Override
  public void close() {
    producer.close();
  }

  private void commitTransaction() throws Exception {
    sendRecords();
    commitCount++;
    producer.sendRecord("commit", Integer.toString(commitCount));
    producer.waitUntil(
        "transaction %d is committed".formatted(commitCount),
        () -> producer.getLog().lines().anyMatch(("Committed:" + commitCount)::equals));
  }

  private void sendRecords() throws IOException {
    for (int index = 0; index < RECORDS_PER_STEP; index++) {
      producer.sendRecord("key-" + index, Integer.toString(sentCount++));
    }
  }
}
