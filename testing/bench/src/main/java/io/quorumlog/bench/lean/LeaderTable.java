package io.quorumlog.bench.lean;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.common.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.jspecify.annotations.Nullable;

/**
 * The partition leaders that all lean clients share. It learns them from leader hints (KIP-951),
 * and from a thread that refreshes the topics reported as stale.
 */
final class LeaderTable {
  static final int NO_LEADER = -1;

  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(20);

  private final TopicSet topics;
  private final ClusterClient client;

  /**
   * The leader epoch in the upper half and the leader id in the lower, so that the maximum is the
   * latest.
   */
  private final AtomicLongArray leaderships;

  private final Map<Integer, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Set<String> staleTopics = ConcurrentHashMap.newKeySet();
  private final Uuid[] topicIds;
  private final Map<Uuid, Integer> firstPartitionIndexes = new HashMap<>();

  LeaderTable(TopicSet topics, ClusterClient client) throws IOException {
    this.topics = topics;
    this.client = client;
    leaderships = new AtomicLongArray(topics.getPartitionCount());
    for (int index = 0; index < leaderships.length(); index++) {
      leaderships.set(index, NO_LEADER);
    }
    topicIds = new Uuid[topics.getNames().size()];
    MetadataResponseData metadata = client.fetchMetadata(topics.getNames());
    for (MetadataResponseTopic topic : metadata.topics()) {
      int partitionIndex = topics.getPartitionIndex(topic.name(), 0);
      topicIds[topics.getTopicIndex(partitionIndex)] = topic.topicId();
      firstPartitionIndexes.put(topic.topicId(), partitionIndex);
    }
    applyMetadata(metadata);
  }

  int getLeaderId(int partitionIndex) {
    return (int) leaderships.get(partitionIndex);
  }

  Uuid getTopicId(int partitionIndex) {
    return topicIds[topics.getTopicIndex(partitionIndex)];
  }

  int getFirstPartitionIndex(Uuid topicId) {
    return Objects.requireNonNull(firstPartitionIndexes.get(topicId));
  }

  @Nullable Endpoint findEndpoint(int brokerId) {
    return endpoints.get(brokerId);
  }

  void putEndpoint(int brokerId, String host, int port) {
    endpoints.put(brokerId, new Endpoint(host, port));
  }

  int drawBrokerId(SplittableRandom random) {
    List<Integer> brokerIds = List.copyOf(endpoints.keySet());
    return brokerIds.get(random.nextInt(brokerIds.size()));
  }

  /** Ignores an absent hint, and one that is older than the known leadership. */
  void updateLeader(int partitionIndex, int leaderId, int leaderEpoch) {
    if (leaderId >= 0 && leaderEpoch >= 0) {
      leaderships.accumulateAndGet(
          partitionIndex, ((long) leaderEpoch << Integer.SIZE) | leaderId, Math::max);
    }
  }

  /**
   * Returns whether a leader other than {@code failedBrokerId} is known, and otherwise requests a
   * refresh.
   */
  boolean findOtherLeader(int partitionIndex, int failedBrokerId) {
    int leaderId = getLeaderId(partitionIndex);
    if (leaderId != failedBrokerId && leaderId != NO_LEADER) {
      return true;
    }
    staleTopics.add(topics.getTopicName(partitionIndex));
    return false;
  }

  /** Runs until the thread is interrupted. */
  void refreshStaleTopics() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(REFRESH_INTERVAL.toNanos());
      List<String> names = List.copyOf(staleTopics);
      if (!names.isEmpty()) {
        try {
          applyMetadata(client.fetchMetadata(names));
          names.forEach(staleTopics::remove);
        } catch (IOException e) {
          // The topics stay stale, and the next iteration asks again.
        }
      }
    }
  }

  private void applyMetadata(MetadataResponseData metadata) {
    metadata
        .brokers()
        .forEach(broker -> putEndpoint(broker.nodeId(), broker.host(), broker.port()));
    for (MetadataResponseTopic topic : metadata.topics()) {
      int firstIndex = topics.getPartitionIndex(topic.name(), 0);
      topic
          .partitions()
          .forEach(
              partition ->
                  updateLeader(
                      firstIndex + partition.partitionIndex(),
                      partition.leaderId(),
                      partition.leaderEpoch()));
    }
  }
}
