package io.quorumlog.simulation.check;

import io.quorumlog.metadata.ClusterImage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Something that a client was told or a node did. Times are true simulated time. */
public sealed interface Observation {
  /** A record as a consumer sees it. Every produced value is unique. */
  record StoredRecord(long offset, int leaderEpoch, String value) {}

  /** A record's position among those of one idempotent producer in one partition. */
  record ProducerSequence(long producerId, int sequence) {}

  /**
   * An acknowledged record.
   *
   * @param retried whether it had been sent before, so that another broker may have appended it
   */
  record Acknowledged(
      TopicPartition partition,
      long offset,
      String value,
      int brokerId,
      boolean retried,
      @Nullable ProducerSequence sequence,
      long sendNanos,
      long receiveNanos)
      implements Observation {}

  /** A successful fetch. The first batch may begin before {@code fetchOffset}. */
  record Fetched(
      TopicPartition partition, long fetchOffset, List<StoredRecord> records, long receiveNanos)
      implements Observation {}

  /** An answer to ListOffsets for the latest offset. */
  record EndOffsetRead(TopicPartition partition, long endOffset, long sendNanos)
      implements Observation {}

  /** A whole partition from its start offset, read after everything observed so far. */
  record LogRead(TopicPartition partition, long startOffset, List<StoredRecord> records)
      implements Observation {}

  /**
   * A request to delete the records below {@code offset}, when it is sent and again when it is
   * acknowledged.
   */
  record RecordsDeleted(TopicPartition partition, long offset, boolean acknowledged)
      implements Observation {}

  /**
   * The retention and compaction of a topic whose records are all {@link KeyedValue}s.
   *
   * @param retentionMillis -1 for no limit
   * @param retentionBytes -1 for no limit
   */
  record CleanupConfigured(
      String topic,
      long retentionMillis,
      long retentionBytes,
      boolean isCompacted,
      long minCompactionLagMillis,
      long tombstoneRetentionMillis)
      implements Observation {}

  /** From {@code timeNanos} on, {@code setting} replaces the topic's earlier one. */
  record CleanupChanged(CleanupConfigured setting, long timeNanos) implements Observation {}

  /** An attempt to produce. Its records carry no earlier timestamp than the first attempt. */
  record BatchSent(TopicPartition partition, List<String> values, int sizeBytes, long sendNanos)
      implements Observation {}

  /** An answer that shows a start offset of at least {@code minStartOffset}. */
  record StartOffsetRead(TopicPartition partition, long minStartOffset, long receiveNanos)
      implements Observation {}

  /** All records of one replica at one instant, after the last write. */
  record ReplicaRead(
      TopicPartition partition,
      int brokerId,
      long startOffset,
      List<StoredRecord> records,
      long timeNanos)
      implements Observation {}

  /** From now on, the time by which records expire may be {@code leadMillis} ahead of true time. */
  record ClocksAhead(long leadMillis) implements Observation {}

  /** An answer to JoinGroup. */
  record GroupJoined(String groupId, int generation, String leaderId) implements Observation {}

  /**
   * An assignment that a member received.
   *
   * @param generation a classic group's generation, or the member epoch of KIP-848
   * @param assignmentId unique to each assignment that a classic group's leader computes, and empty
   *     for KIP-848
   */
  record PartitionsAssigned(
      String groupId,
      int generation,
      String memberId,
      String assignmentId,
      Set<Integer> partitionIndexes)
      implements Observation {}

  /**
   * A member held a partition from {@code startNanos} on, and the commit that it sent at {@code
   * endNanos} was accepted.
   */
  record OwnershipConfirmed(
      String groupId, int partitionIndex, String memberId, long startNanos, long endNanos)
      implements Observation {}

  /** An acknowledged CreatePartitions. */
  record TopicGrown(String topic, int partitionCount) implements Observation {}

  /**
   * A finished attempt to commit an offset that is unique in its group. Each group has one
   * sequential client.
   *
   * @param connectionAnswered whether its connection had delivered a response before it was sent
   */
  record OffsetCommitted(
      String groupId, long offset, boolean acknowledged, boolean connectionAnswered)
      implements Observation {}

  /** An answer to OffsetFetch, which is -1 for no offset. */
  record CommittedOffsetRead(String groupId, long offset) implements Observation {}

  record MetadataApplied(int nodeId, ClusterImage image) implements Observation {}

  record LeaderAssigned(UUID topicId, TopicPartition partition, int leaderEpoch, int leaderId)
      implements Observation {}

  record ControllerActivated(int nodeId, int leaderEpoch) implements Observation {}

  /** What a client knows of a topic after an admin request. Topic names are never reused. */
  record TopicChanged(String topic, Existence existence) implements Observation {}

  /** All topics of a converged cluster. */
  record TopicsListed(Map<String, Integer> partitionCounts) implements Observation {}

  /** Whether a topic must exist. */
  enum Existence {
    CREATED,
    DELETED,
    UNKNOWN
  }
}
