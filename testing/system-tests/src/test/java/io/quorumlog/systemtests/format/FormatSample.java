package io.quorumlog.systemtests.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.SeaweedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** What {@link FormatSampleGenerator} and {@link StoredFormatTest} both know of the sample. */
final class FormatSample {
  static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources");

  static final int BROKER_COUNT = 2;

  /** Nothing in the sample may expire, however old the archive is. */
  static final Map<String, String> SETTINGS =
      Map.of(
          "offsets.topic.num.partitions", "1",
          "offsets.retention.minutes", Long.toString(Duration.ofDays(36_500).toMinutes()),
          "producer.id.expiration.ms", Long.toString(Duration.ofDays(36_500).toMillis()),
          "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
          "super.users", "User:ANONYMOUS");

  static final String IMAGES_TOPIC = "images";

  /** Large enough to bypass the WAL: the first is in a segment, and the second in an open one. */
  static final List<String> IMAGES = List.of("a".repeat(200_000), "b".repeat(200_000));

  static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  static final TopicPartition RECOVERED = new TopicPartition("recovered", 0);

  /** From level 6 on. The name is also the transactional id, and the id of its group. */
  static final TopicPartition TRANSFERS = new TopicPartition("transfers", 0);

  static final String USER_NAME = "alice";
  static final String PASSWORD = "sample-password";
  static final AclBinding READ_ACL =
      new AclBinding(
          new ResourcePattern(ResourceType.TOPIC, "ord", PatternType.PREFIXED),
          new AccessControlEntry(
              "User:" + USER_NAME, "*", AclOperation.READ, AclPermissionType.ALLOW));
  static final ClientQuotaEntity QUOTA_ENTITY =
      new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, USER_NAME));
  static final ConfigResource FIRST_BROKER = new ConfigResource(ConfigResource.Type.BROKER, "1");

  private static final int PRODUCE_VERSION = 12;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Small batches, enough for a copy to store them in blocks. */
  static final List<String> COPIED_VALUES =
      IntStream.range(0, 80).mapToObj(index -> index + "c".repeat(1000)).toList();

  static final TopicPartition COPIED = new TopicPartition("copied", 0);

  /** From level 8 on. Its records are only in the objects of {@link #BUCKET_DIRECTORY}. */
  static final TopicPartition TIERED = new TopicPartition("tiered", 0);

  static final String BUCKET_DIRECTORY = "bucket";

  private FormatSample() {}

  static Map<String, String> createSettings(SeaweedServer store) {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.putAll(store.getBrokerSettings());
    settings.put("remote.log.manager.task.interval.ms", "200");
    return settings;
  }

  /**
   * Sends the batch with {@code sequence} to {@link #ORDERS} on broker 1, and returns its offset,
   * or -1 after an error. The record's key is {@code producerId}, so that a reader can repeat the
   * batch.
   */
  static long produceOrder(TemporaryCluster cluster, long producerId, int sequence)
      throws IOException {
    var record =
        new SimpleRecord(
            System.currentTimeMillis(),
            Long.toString(producerId).getBytes(UTF_8),
            ("order-" + sequence).getBytes(UTF_8));
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producerId, (short) 0, sequence, record));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(5_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(ORDERS.topic())
                .setPartitionData(List.of(partition)));
    try (var connection = connectToFirstBroker(cluster)) {
      return connection
          .sendRequest(request, PRODUCE_VERSION, ProduceResponseData.class)
          .responses()
          .iterator()
          .next()
          .partitionResponses()
          .getFirst()
          .baseOffset();
    }
  }

  static BrokerConnection connectToFirstBroker(TemporaryCluster cluster) {
    return new BrokerConnection(cluster.getNode(1).getEndpoint(), TIMEOUT);
  }
}
