package io.quorumlog.metadata;

import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap bytes that a node needs for the metadata whose size clients decide: the
 * objects of the image, and their encoded copies.
 */
public final class MetadataFootprint {
  /** The last snapshot, the next one, and the log entries of two snapshot intervals. */
  private static final long ENCODED_COPY_COUNT = 4;

  // Each of these includes the encoded copies of the fields of fixed size, and no text.
  private static final long TOPIC_BYTES = 320;
  private static final long PARTITION_BYTES = 100;
  private static final long CONFIG_BYTES = 200;
  private static final long CONFIG_ENTRY_BYTES = 120;
  private static final long LIST_ELEMENT_BYTES = 80;
  private static final long PRINCIPAL_BYTES = 220;
  private static final long ACL_BYTES = 140;
  private static final long ACL_HOST_BYTES = 40;
  private static final long CREDENTIAL_BYTES = 240;
  private static final long QUOTA_BYTES = 240;
  private static final long RESERVATION_BYTES = 180;
  private static final long CONDITION_BYTES = 80;
  private static final long CONDITION_BROKER_BYTES = 28;

  /** A change of the topic defaults copies each topic's header while the previous image is live. */
  private static final long TOPIC_COPY_BYTES = 80;

  /**
   * A broker has few keys, so values up to this length are not charged. A cordon thus always fits.
   */
  private static final int MAX_UNCHARGED_BROKER_VALUE_LENGTH = 64;

  private MetadataFootprint() {}

  /** Costs O(brokers + reserved names). */
  public static long estimateImage(ClusterImage image) {
    long sizeBytes =
        ((ColumnarImage) image).topics.getFootprintBytes()
            + image.getSecurity().getFootprintBytes();
    for (Map<String, String> overrides : image.getBrokerConfigs().overridesByBrokerId().values()) {
      sizeBytes += estimateBrokerConfig(overrides);
    }
    for (List<MetadataRecord.CompleteRequest> requests :
        image.getCompletedRequests().requestsByBrokerId().values()) {
      for (MetadataRecord.CompleteRequest request : requests) {
        sizeBytes += estimateArray(request.response().length);
      }
    }
    for (var entry : image.getHandovers().reservationsByName().entrySet()) {
      sizeBytes += RESERVATION_BYTES + estimateText(entry.getKey());
      for (Handovers.Condition condition : entry.getValue().conditions()) {
        sizeBytes +=
            CONDITION_BYTES
                + CONDITION_BROKER_BYTES
                    * (condition.brokerIds().size()
                        + condition.unverifiedIds().size()
                        + condition.unregisteredIds().size());
      }
    }
    return sizeBytes;
  }

  /**
   * Returns by how much {@code record} would raise {@link #estimateImage}, without parsing a
   * configuration. A topic's deletion counts as 0.
   */
  public static long estimateGrowth(ClusterImage image, MetadataRecord record) {
    TopicTable topics = ((ColumnarImage) image).topics;
    return switch (record) {
      case MetadataRecord.CreateTopic(var _, String name, var overrides) ->
          estimateTopic(name, overrides) + estimateAddedConfig(topics, overrides);
      case MetadataRecord.AddPartitions(var _, var partitions) ->
          estimatePartitions(partitions.size());
      case MetadataRecord.SetTopicConfig(var topicId, var overrides) -> {
        TopicImage topic = image.getTopic(topicId);
        Map<String, String> previous = topic == null ? Map.of() : topic.getConfig().overrides();
        boolean releasesConfig =
            topics.countTopicsWithOverrides(previous) == 1 && !previous.equals(overrides);
        yield estimateEncodedConfig(overrides)
            - estimateEncodedConfig(previous)
            + estimateAddedConfig(topics, overrides)
            - (releasesConfig ? estimateSharedConfig(previous) : 0);
      }
      case MetadataRecord.SetBrokerConfig(int brokerId, var overrides) ->
          estimateBrokerConfig(overrides)
              - estimateBrokerConfig(image.getBrokerConfigs().getOverrides(brokerId));
      case MetadataRecord.ChangeSecurity(var changes) ->
          image.getSecurity().applyChanges(changes).getFootprintBytes()
              - image.getSecurity().getFootprintBytes();
      default -> 0;
    };
  }

  static long estimatePartitions(int partitionCount) {
    return PARTITION_BYTES * partitionCount;
  }

  /** The ACLs share {@code principal} in the image, but not in its encoding. */
  static long estimateAcls(String principal, List<Acl> acls) {
    long sizeBytes = acls.isEmpty() ? 0 : PRINCIPAL_BYTES + principal.length();
    sizeBytes += acls.size() * (ACL_BYTES + ENCODED_COPY_COUNT * ByteBufUtil.utf8Bytes(principal));
    for (Acl acl : acls) {
      sizeBytes += estimateText(acl.resourceName());
      sizeBytes += acl.host().equals(Acl.WILDCARD) ? 0 : ACL_HOST_BYTES + estimateText(acl.host());
    }
    return sizeBytes;
  }

  static long estimateCredential(@Nullable ScramCredential credential) {
    return credential == null
        ? 0
        : CREDENTIAL_BYTES
            + estimateText(credential.userName())
            + estimateArray(
                credential.salt().length
                    + credential.storedKey().length
                    + credential.serverKey().length);
  }

  static long estimateQuota(@Nullable ClientQuota quota) {
    return quota == null
        ? 0
        : QUOTA_BYTES + estimateText(quota.key().userName()) + estimateText(quota.key().clientId());
  }

  /** Excludes {@link #estimateSharedConfig}. */
  static long estimateTopic(TopicImage topic) {
    return estimateTopic(topic.getName(), topic.getConfig().overrides())
        + estimatePartitions(topic.getPartitionCount());
  }

  private static long estimateTopic(String name, Map<String, String> overrides) {
    return TOPIC_BYTES + TOPIC_COPY_BYTES + estimateText(name) + estimateEncodedConfig(overrides);
  }

  private static long estimateEncodedConfig(Map<String, String> overrides) {
    long sizeBytes = 0;
    for (Map.Entry<String, String> entry : overrides.entrySet()) {
      sizeBytes += ByteBufUtil.utf8Bytes(entry.getKey()) + ByteBufUtil.utf8Bytes(entry.getValue());
    }
    return ENCODED_COPY_COUNT * sizeBytes;
  }

  private static long estimateAddedConfig(TopicTable topics, Map<String, String> overrides) {
    return topics.countTopicsWithOverrides(overrides) == 0 ? estimateSharedConfig(overrides) : 0;
  }

  /** Returns the size of the objects that all topics with these {@code overrides} share. */
  static long estimateSharedConfig(Map<String, String> overrides) {
    long sizeBytes = overrides.isEmpty() ? 0 : CONFIG_BYTES;
    for (Map.Entry<String, String> entry : overrides.entrySet()) {
      sizeBytes +=
          CONFIG_ENTRY_BYTES + entry.getKey().length() + estimateDecodedValue(entry.getValue());
    }
    return sizeBytes;
  }

  private static long estimateBrokerConfig(Map<String, String> overrides) {
    long sizeBytes = 0;
    for (String value : overrides.values()) {
      sizeBytes +=
          value.length() > MAX_UNCHARGED_BROKER_VALUE_LENGTH
              ? estimateDecodedValue(value) + ENCODED_COPY_COUNT * ByteBufUtil.utf8Bytes(value)
              : 0;
    }
    return sizeBytes;
  }

  /** A list is also kept as a set of its elements. */
  private static long estimateDecodedValue(String value) {
    long sizeBytes = ByteBufUtil.utf8Bytes(value);
    for (int index = value.indexOf(','); index >= 0; index = value.indexOf(',', index + 1)) {
      sizeBytes += LIST_ELEMENT_BYTES;
    }
    return sizeBytes;
  }

  private static long estimateText(String text) {
    return estimateArray(ByteBufUtil.utf8Bytes(text));
  }

  private static long estimateArray(int length) {
    return (1 + ENCODED_COPY_COUNT) * length;
  }
}
