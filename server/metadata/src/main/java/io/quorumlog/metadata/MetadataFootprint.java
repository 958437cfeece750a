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
  private static final long TOPIC_BYTES = 600;
  private static final long PARTITION_BYTES = 120;
  private static final long CONFIG_ENTRY_BYTES = 120;
  private static final long LIST_ELEMENT_BYTES = 80;
  private static final long PRINCIPAL_BYTES = 220;
  private static final long ACL_BYTES = 140;
  private static final long ACL_HOST_BYTES = 40;
  private static final long CREDENTIAL_BYTES = 240;
  private static final long QUOTA_BYTES = 240;

  /**
   * A broker has few keys, so values up to this length are not charged. A cordon thus always fits.
   */
  private static final int MAX_UNCHARGED_BROKER_VALUE_LENGTH = 64;

  private MetadataFootprint() {}

  /** Costs O(brokers). */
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
    return sizeBytes;
  }

  /**
   * Returns by how much {@code record} would raise {@link #estimateImage}, without parsing a
   * configuration. A topic's deletion counts as 0.
   */
  public static long estimateGrowth(ClusterImage image, MetadataRecord record) {
    return switch (record) {
      case MetadataRecord.CreateTopic(var _, String name, var overrides) ->
          estimateTopic(name, overrides);
      case MetadataRecord.AddPartitions(var _, var partitions) ->
          PARTITION_BYTES * partitions.size();
      case MetadataRecord.SetTopicConfig(var topicId, var overrides) -> {
        TopicImage topic = image.getTopic(topicId);
        yield estimateConfig(overrides)
            - (topic == null ? 0 : estimateConfig(topic.getConfig().overrides()));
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

  static long estimateTopicChange(@Nullable TopicImage previous, @Nullable TopicImage current) {
    if (previous != null
        && current != null
        && previous.getConfig().overrides().equals(current.getConfig().overrides())) {
      return PARTITION_BYTES * (current.getPartitionCount() - previous.getPartitionCount());
    }
    return estimateTopic(current) - estimateTopic(previous);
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

  private static long estimateTopic(@Nullable TopicImage topic) {
    return topic == null
        ? 0
        : estimateTopic(topic.getName(), topic.getConfig().overrides())
            + PARTITION_BYTES * topic.getPartitionCount();
  }

  private static long estimateTopic(String name, Map<String, String> overrides) {
    return TOPIC_BYTES + estimateText(name) + estimateConfig(overrides);
  }

  private static long estimateConfig(Map<String, String> overrides) {
    long sizeBytes = 0;
    for (Map.Entry<String, String> entry : overrides.entrySet()) {
      sizeBytes +=
          CONFIG_ENTRY_BYTES + estimateText(entry.getKey()) + estimateValue(entry.getValue());
    }
    return sizeBytes;
  }

  private static long estimateBrokerConfig(Map<String, String> overrides) {
    long sizeBytes = 0;
    for (String value : overrides.values()) {
      sizeBytes += value.length() > MAX_UNCHARGED_BROKER_VALUE_LENGTH ? estimateValue(value) : 0;
    }
    return sizeBytes;
  }

  /** A list is also kept as a set of its elements. */
  private static long estimateValue(String value) {
    long sizeBytes = estimateText(value);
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
