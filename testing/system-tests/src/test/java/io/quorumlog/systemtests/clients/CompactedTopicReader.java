package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.clients.ClientPair.Profile;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A group member that reads a topic in which compaction has left gaps and emptied batches. */
final class CompactedTopicReader implements Workload {
  /** Of two producers' three batches, the first loses a record and the second both. */
  private static final List<Delivery> REMAINING_RECORDS =
      List.of(new Delivery(0, 0, "a0"), new Delivery(0, 4, "b2"), new Delivery(0, 5, "c2"));

  private final TemporaryCluster cluster;
  private final Profile profile;
  private ClientProcess consumer;

  CompactedTopicReader(TemporaryCluster cluster, Profile profile) {
    this.cluster = cluster;
    this.profile = profile;
  }

  static void writeTopics(TemporaryCluster cluster, List<Profile> profiles) throws Exception {
    List<String> topics = profiles.stream().map(CompactedTopicReader::getTopicName).toList();
    Map<String, String> config =
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
    try (Admin admin = Clients.createAdmin(cluster);
        var first = Clients.createProducer(cluster, Map.of("linger.ms", 10_000));
        var second = Clients.createProducer(cluster, Map.of("linger.ms", 10_000))) {
      admin
          .createTopics(
              topics.stream()
                  .map(name -> new NewTopic(name, 1, (short) 3).configs(config))
                  .toList())
          .all()
          .get();
      writeBatches(first, topics, "a0", "b0");
      writeBatches(second, topics, "b1", "c1");
      writeBatches(first, topics, "b2", "c2");
    }
  }

  @Override
  public void sendRecord() {}

  @Override
  public void waitForProgress() throws Exception {
    String topic = getTopicName(profile);
    Clients.waitUntil(
        topic + " is compacted",
        () -> Clients.readValues(cluster, topic).size() == REMAINING_RECORDS.size());
    consumer =
        profile
            .driver()
            .startConsumer(cluster.getBootstrapServers(), topic, profile.listConsumerSettings());
    consumer.waitUntil(
        "the last record is read",
        () -> consumer.getDeliveries().contains(REMAINING_RECORDS.getLast()));
  }

  @Override
  public void verifyResults() throws Exception {
    consumer.stop();
    assertThat(consumer.getDeliveries()).isEqualTo(REMAINING_RECORDS);
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close();
    }
  }

  /** A value's first letter is its key. */
  private static void writeBatches(
      KafkaProducer<String, String> producer, List<String> topics, String... values) {
    for (String topic : topics) {
      for (String value : values) {
        var _ = producer.send(new ProducerRecord<>(topic, value.substring(0, 1), value));
      }
    }
    producer.flush();
  }

  private static String getTopicName(Profile profile) {
    return profile.name() + "-compacted";
  }
}
