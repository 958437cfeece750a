package io.quorumlog.controller.admin;

import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.placement.PlacementHints;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicImage;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the topic that holds consumer groups, and protects it from administrative requests. */
final class OffsetsTopic {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetsTopic.class);
  private static final int PARTITIONS_PER_BROKER = 4;
  private static final int MIN_PARTITION_COUNT = 120;

  private final int configuredPartitionCount;
  private final int replicationFactor;
  private final int initialBrokerCount;

  OffsetsTopic(Settings settings) {
    configuredPartitionCount = settings.get(TopicSettings.OFFSETS_PARTITION_COUNT);
    replicationFactor = settings.get(TopicSettings.OFFSETS_REPLICATION_FACTOR);
    initialBrokerCount =
        Math.max(replicationFactor, settings.get(TopicSettings.INITIAL_BROKER_COUNT));
  }

  /** Refuses a change of {@code topic}, for the given reason, if it is the offsets topic. */
  static void checkUnprotected(TopicImage topic, String reason) {
    if (topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      throw Errors.INVALID_REQUEST.exception(
          "Topic %s is protected: %s.".formatted(topic.getName(), reason));
    }
  }

  /** Returns no records if the topic exists or too few brokers are active. */
  List<MetadataRecord> planCreation(
      ClusterImage image, ReplicaPlacer placer, RandomGenerator random) {
    if (image.getTopic(TopicImage.OFFSETS_TOPIC_NAME) != null) {
      return List.of();
    }
    // Groups need this topic, so the limits on user topics do not apply.
    var allocator = new PartitionAllocator(image, placer, PartitionAllocator.Limits.NONE, 0);
    int brokerCount = placer.getActiveBrokerCount();
    if (brokerCount < initialBrokerCount || placer.countActiveNodes() < replicationFactor) {
      return List.of();
    }
    int partitionCount =
        configuredPartitionCount > 0
            ? configuredPartitionCount
            : Math.max(MIN_PARTITION_COUNT, PARTITIONS_PER_BROKER * brokerCount);
    LOG.info(
        "Creating {} with {} partitions and {} replicas on {} active brokers",
        TopicImage.OFFSETS_TOPIC_NAME,
        partitionCount,
        replicationFactor,
        brokerCount);
    UUID topicId = Uuids.createRandomUuid(random);
    // The group coordinator trims the log itself, so nothing expires and nothing is compacted.
    Map<String, String> overrides = Map.of(TopicConfigCatalog.RETENTION_MILLIS.getName(), "-1");
    var hints = new PlacementHints(TopicImage.OFFSETS_TOPIC_NAME, "", "");
    return allocator.addCellRecords(
        List.of(
            new CreateTopic(topicId, TopicImage.OFFSETS_TOPIC_NAME, overrides),
            new AddPartitions(
                topicId, allocator.placePartitions(hints, partitionCount, replicationFactor))));
  }
}
