package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Encodes Metadata responses, and keeps the most recently used topics in encoded form. An unchanged
 * topic is the same object in successive images, so an entry needs no invalidation. Confined to one
 * thread.
 */
final class MetadataEncoder {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long capacityBytes;
  private final LinkedHashMap<CacheKey, EncodedTopic> cache = new LinkedHashMap<>();
  private long sizeBytes;

  /** The entries that the last {@link #removeStaleEntries} left. */
  private int retainedEntryCount;

  private record CacheKey(UUID topicId, short version) {}

  /** The live brokers determine the offline replicas, so they are part of the entry. */
  private record EncodedTopic(TopicImage topic, IntSet liveBrokerIds, byte[] bytes) {}

  /** A requested topic that the response reports with an error. */
  record TopicError(Errors error, @Nullable String name, UUID topicId) {}

  MetadataEncoder(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns the response body as consecutive parts, which must not be modified. {@code
   * reportedTopicAccess} is null unless the client asks for its allowed operations.
   */
  List<byte[]> encodeResponse(
      short version,
      ClusterDescription cluster,
      Collection<TopicImage> topics,
      List<TopicError> errors,
      @Nullable Access reportedTopicAccess,
      int clusterOperations) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(MetadataWriter.encodePrefix(version, cluster, topics.size() + errors.size()));
    for (TopicImage topic : topics) {
      byte[] encoded = encodeTopic(version, topic, cluster.liveBrokerIds());
      parts.add(
          reportedTopicAccess == null
              ? encoded
              : MetadataWriter.addAuthorizedOperations(
                  version,
                  encoded,
                  reportedTopicAccess.computeAuthorizedOperations(
                      ResourceType.TOPIC, topic.getName())));
    }
    for (TopicError error : errors) {
      parts.add(MetadataWriter.encodeTopicError(version, error.error, error.name, error.topicId));
    }
    parts.add(MetadataWriter.encodeSuffix(version, clusterOperations));
    while (sizeBytes > capacityBytes) {
      sizeBytes -= ENTRY_OVERHEAD_BYTES + cache.pollFirstEntry().getValue().bytes.length;
    }
    return parts;
  }

  /**
   * Releases the topics that {@code image} has replaced or deleted. Their memory is not part of
   * {@code sizeBytes}. It scans the cache only when that has doubled, so the amortized cost per
   * entry is constant.
   */
  void removeStaleEntries(ClusterImage image) {
    if (cache.size() > 2 * retainedEntryCount) {
      cache.values().removeIf(entry -> !entry.topic.equals(image.getTopic(entry.topic.getId())));
      retainedEntryCount = cache.size();
      sizeBytes =
          cache.values().stream()
              .mapToLong(entry -> ENTRY_OVERHEAD_BYTES + entry.bytes.length)
              .sum();
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private byte[] encodeTopic(short version, TopicImage topic, IntSet liveBrokerIds) {
    var key = new CacheKey(topic.getId(), version);
    EncodedTopic entry = cache.get(key);
    if (entry == null || !entry.topic.equals(topic) || !entry.liveBrokerIds.equals(liveBrokerIds)) {
      byte[] bytes = MetadataWriter.encodeTopic(version, topic, liveBrokerIds);
      sizeBytes += bytes.length + (entry == null ? ENTRY_OVERHEAD_BYTES : -entry.bytes.length);
      entry = new EncodedTopic(topic, liveBrokerIds, bytes);
    }
    cache.putLast(key, entry);
    return entry.bytes;
  }
}
