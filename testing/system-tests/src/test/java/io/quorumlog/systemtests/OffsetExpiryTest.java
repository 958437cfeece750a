package io.quorumlog.systemtests;

import io.quorumlog.launcher.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OffsetExpiryTest {
  private static final List<String> PROTOCOLS = List.of("classic", "consumer");
  private static final TopicPartition KEPT = new TopicPartition("kept", 0);
  private static final TopicPartition DROPPED = new TopicPartition("dropped", 0);

  /** Each group is named after its protocol, and has one member that commits nothing. */
  @Test
  void expiresOffsetsOfTopicThatALiveGroupDoesNotSubscribeTo() throws Exception {
    Map<String, String> settings =
        Map.of("offsets.retention.minutes", "1", "offsets.retention.check.interval.ms", "1000");
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 3, settings);
        Admin admin = Clients.createAdmin(cluster);
        var classicMember = createMember(cluster, PROTOCOLS.getFirst());
        var consumerMember = createMember(cluster, PROTOCOLS.getLast())) {
      Clients.createTopic(cluster, KEPT.topic(), 1);
      Clients.createTopic(cluster, DROPPED.topic(), 1);
      var members = List.of(classicMember, consumerMember);
      for (var member : members) {
        member.commitSync(
            Map.of(KEPT, new OffsetAndMetadata(0), DROPPED, new OffsetAndMetadata(0)));
        member.subscribe(List.of(KEPT.topic()));
      }

      for (String groupId : PROTOCOLS) {
        Clients.waitUntil(
            "group %s has only the subscribed topic's offset".formatted(groupId),
            () -> {
              members.forEach(member -> member.poll(Duration.ofMillis(250)));
              return admin
                  .listConsumerGroupOffsets(groupId)
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .keySet()
                  .equals(Set.of(KEPT));
            });
      }
    }
  }

  private static KafkaConsumer<String, String> createMember(
      TemporaryCluster cluster, String protocol) {
    return Clients.createConsumer(
        cluster,
        Map.of("group.id", protocol, "group.protocol", protocol, "enable.auto.commit", false));
  }
}
