package io.quorumlog.coordinator.api;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.KafkaUuids;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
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

  /**
   * Returns whether a request is refused for a topic. An unknown id has no name, and is reported as
   * unknown.
   */
  static boolean isDenied(
      Access access,
      AclOperation operation,
      @Nullable TopicImage topic,
      short version,
      String name) {
    return topic != null
        ? !access.isAllowedOnTopic(operation, topic.getName())
        : !usesTopicIds(version) && !access.isAllowedOnTopic(operation, name);
  }
}
