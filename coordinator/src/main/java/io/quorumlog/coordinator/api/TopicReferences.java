package io.quorumlog.coordinator.api;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the topics of OffsetCommit and OffsetFetch requests, which both use ids from version 10
 * and names before.
 */
final class TopicReferences {
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 10;

  private TopicReferences() {}

  static boolean usesTopicIds(short version) {
    return version >= FIRST_VERSION_WITH_TOPIC_IDS;
  }

  static @Nullable TopicImage findTopic(
      ClusterImage image, short version, String name, Uuid topicId) {
    return usesTopicIds(version)
        ? image.getTopic(KafkaUuids.convertFromKafka(topicId))
        : image.getTopic(name);
  }
}
