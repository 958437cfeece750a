package io.quorumlog.broker.fetch;

import io.quorumlog.protocol.FetchPosition;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one consumer fetches from this broker. A request without a session gets one
 * that ends with its response.
 */
final class FetchSession {
  static final int NO_SESSION_ID = 0;

  /** Estimates for a session without partitions, and for a partition's objects. */
  private static final int BASE_HEAP_BYTES = 400;

  private static final int PARTITION_HEAP_BYTES = 184;

  /** A partition's slots in the map and the queue, which stay when the partition is removed. */
  private static final int SLOT_HEAP_BYTES = 16;

  final String principal;
  final boolean usesTopicIds;

  /** Assigned when {@link FetchSessions} caches the session. */
  int id = NO_SESSION_ID;

  /**
   * The partitions that may have something to report, least recently served first. Every other
   * partition listens to its replica.
   */
  final ArrayDeque<SessionPartition> readyPartitions = new ArrayDeque<>();

  /** The {@code client.rack} in the last request, or an empty string. */
  String clientRack = "";

  /** Whether the last request had the isolation level {@code read_committed}. */
  boolean readsCommitted;

  /** The epoch that the next incremental request must carry. */
  int nextEpoch = 1;

  /** The consecutive expiry sweeps that found the session unused. */
  int idleSweepCount;

  /** The start of the last run of {@link FetchScheduler} before the last response. */
  long answeredRunNanos = -1;

  @Nullable PendingFetch pendingFetch;

  /** Whether a failed request may have left the partitions' state incomplete. */
  boolean hasFailed;

  private final Map<PartitionKey, SessionPartition> partitions = new LinkedHashMap<>();
  private long partitionHeapBytes;
  private int peakPartitionCount;

  FetchSession(String principal, boolean usesTopicIds) {
    this.principal = principal;
    this.usesTopicIds = usesTopicIds;
  }

  boolean hasPosition(FetchPosition position) {
    SessionPartition partition =
        partitions.get(
            new PartitionKey(position.topicName(), position.topicId(), position.partitionIndex()));
    return partition != null && partition.fetchOffset == position.offset();
  }

  int getPartitionCount() {
    return partitions.size();
  }

  long estimateHeapBytes() {
    return BASE_HEAP_BYTES
        + (long) Character.BYTES * (principal.length() + clientRack.length())
        + partitionHeapBytes
        + (long) SLOT_HEAP_BYTES * peakPartitionCount;
  }

  /** A key keeps the name that the client has sent, even if no topic can have it. */
  private static long estimatePartitionBytes(PartitionKey key) {
    return PARTITION_HEAP_BYTES + (long) Character.BYTES * key.topicName().length();
  }

  /** Adds, updates and removes the partitions that {@code request} lists. */
  void applyRequest(FetchRequestData request) {
    idleSweepCount = 0;
    clientRack = request.rackId();
    readsCommitted = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    for (FetchTopic topic : request.topics()) {
      for (FetchPartition position : topic.partitions()) {
        PartitionKey key = new PartitionKey(topic.topic(), topic.topicId(), position.partition());
        SessionPartition partition = partitions.get(key);
        if (partition == null) {
          partition = new SessionPartition(this, key, partitions.size());
          partitions.put(key, partition);
          partitionHeapBytes += estimatePartitionBytes(key);
          peakPartitionCount = Math.max(peakPartitionCount, partitions.size());
        }
        partition.updatePosition(position);
        markReady(partition);
      }
    }
    for (ForgottenTopic topic : request.forgottenTopicsData()) {
      for (int partitionIndex : topic.partitions()) {
        SessionPartition partition =
            partitions.remove(new PartitionKey(topic.topic(), topic.topicId(), partitionIndex));
        if (partition != null) {
          partitionHeapBytes -= estimatePartitionBytes(partition.key);
          partition.removed = true;
          partition.unsubscribe();
        }
      }
    }
  }

  void markReady(SessionPartition partition) {
    if (!partition.queued) {
      partition.queued = true;
      readyPartitions.addLast(partition);
    }
  }

  /** Answers a request that the client has superseded. */
  void finishPendingFetch() {
    if (pendingFetch != null) {
      pendingFetch.finishNow();
    }
  }

  void close() {
    finishPendingFetch();
    partitions.values().forEach(SessionPartition::unsubscribe);
  }
}
