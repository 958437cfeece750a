package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.SharedClusterTest;
import io.quorumlog.systemtests.clients.ClientProcess.Rebalance;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Incremental rebalances and static membership, in both group protocols, with real members. */
class GroupProtocolTest extends SharedClusterTest {
  private static final String JAVA_COOPERATIVE =
      "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor heartbeat.interval.ms=200";
  private static final String LIBRDKAFKA_COOPERATIVE =
      "partition.assignment.strategy=cooperative-sticky heartbeat.interval.ms=200";
  private static final String KIP_848 = "group.protocol=consumer";

  /**
   * A second member takes half of the partitions and the first keeps the others. A restart of the
   * second, which is static, goes unnoticed by the first, and continues from the committed offsets.
   */
  @ParameterizedTest(name = "{0} with {2}: {1}")
  @CsvSource({
    "JAVA_4," + JAVA_COOPERATIVE + ",JAVA_2," + JAVA_COOPERATIVE,
    "CONFLUENT_KAFKA," + LIBRDKAFKA_COOPERATIVE + ",CONFLUENT_KAFKA," + LIBRDKAFKA_COOPERATIVE,
    "JAVA_4," + KIP_848 + ",CONFLUENT_KAFKA," + KIP_848,
    "CONFLUENT_KAFKA," + KIP_848 + ",JAVA_4," + KIP_848
  })
  void movesOnlyTheNeededPartitionsAndKeepsThoseOfARestartingStaticMember(
      Driver firstDriver, String firstSettings, Driver secondDriver, String secondSettings)
      throws Exception {
    firstDriver.skipTestUnlessAvailable();
    secondDriver.skipTestUnlessAvailable();
    String topic = firstDriver + "-" + secondDriver;
    Clients.createTopic(cluster, topic, Topics.PARTITION_COUNT);
    List<Delivery> deliveries = new ArrayList<>();
    try (ClientProcess first = startMember(firstDriver, topic, firstSettings)) {
      first.waitUntil(
          "it owns all partitions",
          () -> first.getOwnedPartitions().size() == Topics.PARTITION_COUNT);
      sendAndWaitForRecords(topic, first);

      Set<Integer> movedPartitions;
      try (ClientProcess second =
          startMember(secondDriver, topic, secondSettings + " group.instance.id=second")) {
        second.waitUntil(
            "it owns half of the partitions",
            () -> second.getOwnedPartitions().size() == Topics.PARTITION_COUNT / 2);
        movedPartitions = second.getOwnedPartitions();
        sendAndWaitForRecords(topic, first, second);
        second.stop();
        deliveries.addAll(second.getDeliveries());
      }
      try (ClientProcess restarted =
          startMember(secondDriver, topic, secondSettings + " group.instance.id=second")) {
        restarted.waitUntil(
            "it owns its former partitions",
            () -> restarted.getOwnedPartitions().equals(movedPartitions));
        sendAndWaitForRecords(topic, first, restarted);
        deliveries.addAll(restarted.getDeliveries());
      }
      assertThat(first.getRebalances())
          .hasSize(2)
          .last()
          .isEqualTo(new Rebalance("Revoked", movedPartitions));
      deliveries.addAll(first.getDeliveries());
    }
    assertThat(deliveries).containsExactlyInAnyOrderElementsOf(Topics.readLog(cluster, topic));
  }

  /** Three members restart in turn with the consumer protocol, and then with the classic one. */
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({
    "JAVA_4,heartbeat.interval.ms=200",
    "JAVA_4," + JAVA_COOPERATIVE,
    "CONFLUENT_KAFKA," + LIBRDKAFKA_COOPERATIVE
  })
  void changesProtocolMemberByMemberAndBack(Driver driver, String classicSettings)
      throws Exception {
    driver.skipTestUnlessAvailable();
    String topic = "migration-" + UUID.randomUUID();
    Clients.createTopic(cluster, topic, Topics.PARTITION_COUNT);
    List<Delivery> deliveries = new ArrayList<>();
    ArrayDeque<ClientProcess> members = new ArrayDeque<>();
    try (Admin admin = Clients.createAdmin(cluster)) {
      for (String settings : List.of(classicSettings, KIP_848, classicSettings)) {
        for (int restartCount = 0; restartCount < 3; restartCount++) {
          if (members.size() == 3) {
            try (ClientProcess oldest = members.remove()) {
              oldest.stop();
              deliveries.addAll(oldest.getDeliveries());
            }
          }
          members.add(startMember(driver, topic, settings));
          members.getLast().waitUntil("the members share the topic", () -> isShared(members));
          sendAndWaitForRecords(topic, members.toArray(ClientProcess[]::new));
        }
        GroupType expectedType = settings.equals(KIP_848) ? GroupType.CONSUMER : GroupType.CLASSIC;
        Clients.waitUntil(
            "the group has the type " + expectedType,
            () ->
                admin.listGroups().all().get().stream()
                    .anyMatch(
                        group ->
                            group.groupId().contains(topic)
                                && group.type().equals(Optional.of(expectedType))));
      }
      members.forEach(member -> deliveries.addAll(member.getDeliveries()));
    } finally {
      for (ClientProcess member : members) {
        member.close();
      }
    }
    assertThat(deliveries).containsExactlyInAnyOrderElementsOf(Topics.readLog(cluster, topic));
  }

  private static boolean isShared(Collection<ClientProcess> members) {
    return members.stream().noneMatch(member -> member.getOwnedPartitions().isEmpty())
        && members.stream().mapToInt(member -> member.getOwnedPartitions().size()).sum()
            == Topics.PARTITION_COUNT;
  }

  private static ClientProcess startMember(Driver driver, String topic, String settings)
      throws IOException {
    return driver.startConsumer(
        cluster.getBootstrapServers(), topic, List.of(settings.split(" ", -1)));
  }

  /** Sends one record to each partition. */
  private static void sendAndWaitForRecords(String topic, ClientProcess... members)
      throws Exception {
    String value = UUID.randomUUID().toString();
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      for (int partitionIndex = 0; partitionIndex < Topics.PARTITION_COUNT; partitionIndex++) {
        producer.send(new ProducerRecord<>(topic, partitionIndex, null, value)).get();
      }
    }
    members[members.length - 1].waitUntil(
        "every partition delivers the record",
        () ->
            Stream.of(members)
                    .flatMap(member -> member.getDeliveries().stream())
                    .filter(delivery -> delivery.value().equals(value))
                    .count()
                >= Topics.PARTITION_COUNT);
  }
}
