package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.MetadataWriter.TopicBytes;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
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

  private final LongSupplier capacityBytesSupplier;
  private final LinkedHashMap<CacheKey, EncodedTopic> cache = new LinkedHashMap<>();
  private long sizeBytes;

  /** What the current response has had to encode. */
  private long encodedBytes;

  /** The entries that the last {@link #removeStaleEntries} left. */
  private int retainedEntryCount;

  /** The broker list of each listener and version. */
  private final Map<PrefixKey, EncodedPrefix> prefixes = new HashMap<>();

  private record CacheKey(UUID topicId, short version) {}

  private record PrefixKey(String listenerName, short version) {}

  private record EncodedPrefix(ClusterDescription cluster, byte[] bytes) {}

  /** A topic as encoded for {@code liveBrokerIds}, of which only {@code replicaIds} matter. */
  private record EncodedTopic(
      TopicImage topic, int[] replicaIds, IntSet liveBrokerIds, TopicBytes content) {
    int getSizeBytes() {
      return content.bytes().length;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isValidFor(TopicImage currentTopic, IntSet currentLiveIds) {
      return topic.equals(currentTopic)
          && (liveBrokerIds == currentLiveIds
              || Arrays.stream(replicaIds)
                  .allMatch(id -> liveBrokerIds.contains(id) == currentLiveIds.contains(id)));
    }
  }

  /**
   * A response body.
   *
   * @param parts its consecutive pieces, which must not be modified
   * @param encodedBytes how much of it was encoded for this response, and not taken from the cache
   * @param leaderlessCount the partitions that it reports with {@code LEADER_NOT_AVAILABLE}
   */
  record Response(List<byte[]> parts, long encodedBytes, int leaderlessCount) {}

  /** A requested topic that the response reports with an error. */
  record TopicError(Errors error, @Nullable String name, UUID topicId) {}

  MetadataEncoder(LongSupplier capacityBytesSupplier) {
    this.capacityBytesSupplier = capacityBytesSupplier;
  }

  /** {@code reportedTopicAccess} is null unless the client asks for its allowed operations. */
  Response encodeResponse(
      short version,
      ClusterDescription cluster,
      Collection<TopicImage> topics,
      Map<UUID, IntSet> withheldLeaders,
      List<TopicError> errors,
      @Nullable Access reportedTopicAccess,
      int clusterOperations) {
    List<byte[]> parts = new ArrayList<>();
    encodedBytes = 0;
    int leaderlessCount = 0;
    parts.add(encodePrefix(version, cluster));
    parts.add(MetadataWriter.encodeTopicCount(version, topics.size() + errors.size()));
    for (TopicImage topic : topics) {
      IntSet withheldIndexes = withheldLeaders.get(topic.getId());
      TopicBytes content =
          withheldIndexes == null
              ? encodeTopic(version, topic, cluster.liveBrokerIds())
              : MetadataWriter.encodeTopic(
                  version, topic, cluster.liveBrokerIds(), withheldIndexes, new IntOpenHashSet());
      byte[] encoded = content.bytes();
      leaderlessCount += content.leaderlessCount();
      encodedBytes += reportedTopicAccess == null && withheldIndexes == null ? 0 : encoded.length;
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
      encodedBytes += parts.getLast().length;
    }
    parts.add(MetadataWriter.encodeSuffix(version, clusterOperations));
    long capacityBytes = capacityBytesSupplier.getAsLong();
    while (sizeBytes > capacityBytes) {
      sizeBytes -= ENTRY_OVERHEAD_BYTES + cache.pollFirstEntry().getValue().getSizeBytes();
    }
    return new Response(parts, encodedBytes, leaderlessCount);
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
              .mapToLong(entry -> ENTRY_OVERHEAD_BYTES + entry.getSizeBytes())
              .sum();
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] encodePrefix(short version, ClusterDescription cluster) {
    return prefixes.compute(
            new PrefixKey(cluster.listenerName(), version),
            (_, prefix) ->
                prefix != null && prefix.cluster == cluster
                    ? prefix
                    : new EncodedPrefix(cluster, MetadataWriter.encodePrefix(version, cluster)))
        .bytes;
  }

  private TopicBytes encodeTopic(short version, TopicImage topic, IntSet liveBrokerIds) {
    var key =
        new CacheKey(
            topic.getId(), (short) Math.min(version, MetadataWriter.LAST_TOPIC_LAYOUT_VERSION));
    EncodedTopic entry = cache.get(key);
    if (entry == null || !entry.isValidFor(topic, liveBrokerIds)) {
      IntSet replicaIds = new IntOpenHashSet();
      TopicBytes content =
          MetadataWriter.encodeTopic(version, topic, liveBrokerIds, IntSet.of(), replicaIds);
      sizeBytes +=
          content.bytes().length + (entry == null ? ENTRY_OVERHEAD_BYTES : -entry.getSizeBytes());
      encodedBytes += content.bytes().length;
      entry = new EncodedTopic(topic, replicaIds.toIntArray(), liveBrokerIds, content);
    }
    cache.putLast(key, entry);
    return entry.content;
  }
}
