package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.MetadataEncoder.TopicError;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.admin.TopicNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The topics that a Metadata response describes, and those that it reports with an error. */
record TopicSelection(Collection<TopicImage> topics, long partitionCount, List<TopicError> errors) {
  /**
   * {@code absenceErrorFunction} gives the error of a valid, visible topic that {@code image}
   * lacks.
   */
  static TopicSelection selectTopics(
      ClusterImage image,
      MetadataRequestData request,
      short version,
      Access access,
      Function<MetadataRequestTopic, Errors> absenceErrorFunction) {
    return request.topics() == null || (version == 0 && request.topics().isEmpty())
        ? selectVisibleTopics(image, access)
        : selectRequestedTopics(image, request.topics(), access, absenceErrorFunction);
  }

  static @Nullable TopicImage findTopic(ClusterImage image, MetadataRequestTopic requested) {
    return isRequestedById(requested)
        ? image.getTopic(KafkaUuids.convertFromKafka(requested.topicId()))
        : image.getTopic(requested.name());
  }

  static Errors getUnknownTopicError(MetadataRequestTopic topic) {
    return isRequestedById(topic) ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private static TopicSelection selectVisibleTopics(ClusterImage image, Access access) {
    if (access.equals(Access.UNRESTRICTED)) {
      return new TopicSelection(image.getTopics(), image.getPartitionCount(), List.of());
    }
    List<TopicImage> visible =
        image.getTopics().stream()
            .filter(topic -> access.isVisible(ResourceType.TOPIC, topic.getName()))
            .toList();
    return new TopicSelection(
        visible, visible.stream().mapToLong(TopicImage::getPartitionCount).sum(), List.of());
  }

  private static TopicSelection selectRequestedTopics(
      ClusterImage image,
      List<MetadataRequestTopic> requestedTopics,
      Access access,
      Function<MetadataRequestTopic, Errors> absenceErrorFunction) {
    Set<Object> requestedKeys = new HashSet<>();
    List<TopicImage> topics = new ArrayList<>();
    List<TopicError> errors = new ArrayList<>();
    long partitionCount = 0;
    for (MetadataRequestTopic requested : requestedTopics) {
      UUID topicId = KafkaUuids.convertFromKafka(requested.topicId());
      boolean byId = isRequestedById(requested);
      if (!requestedKeys.add(byId ? topicId : requested.name())) {
        continue;
      }
      TopicImage topic = findTopic(image, requested);
      String name = topic != null ? topic.getName() : byId ? null : requested.name();
      if (name != null && !access.isAllowedOnTopic(AclOperation.DESCRIBE, name)) {
        // The answer repeats only what the client sent, and for a name it is the same if no such
        // topic exists.
        errors.add(new TopicError(Errors.TOPIC_AUTHORIZATION_FAILED, byId ? null : name, topicId));
      } else if (topic != null) {
        topics.add(topic);
        partitionCount += topic.getPartitionCount();
      } else if (byId || TopicNames.isValidName(requested.name())) {
        errors.add(
            new TopicError(
                absenceErrorFunction.apply(requested), byId ? null : requested.name(), topicId));
      } else {
        errors.add(new TopicError(Errors.INVALID_TOPIC_EXCEPTION, requested.name(), topicId));
      }
    }
    return new TopicSelection(topics, partitionCount, errors);
  }

  private static boolean isRequestedById(MetadataRequestTopic topic) {
    return topic.name() == null || !topic.topicId().equals(Uuid.ZERO_UUID);
  }
}
