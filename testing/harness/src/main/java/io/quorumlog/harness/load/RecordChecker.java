package io.quorumlog.harness.load;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every record is acknowledged, and reaches every group once and in order.
 *
 * <p>A stream is one producer's records in one partition. They are numbered consecutively, so one
 * counter per stream and group replaces a history.
 *
 * <p>After {@link #allowExpiry}, a group may skip offsets below a start offset that retention
 * explains. The streams may then lack as many records as offsets were skipped, so a further loss is
 * still found.
 */
public final class RecordChecker {
  private final IntFunction<TopicPartition> partitionsByIndex;
  private final Violations violations;
  private final int partitionCount;
  private final IntPredicate isReadPartition;
  private final AtomicIntegerArray sentCounts;
  private final AtomicIntegerArray acknowledgedCounts;
  private final List<GroupProgress> groups = new ArrayList<>();

  private final LongAdder expiredCount = new LongAdder();
  private volatile @Nullable Retention retention;

  /**
   * The bounds within which a deletion is legitimate.
   *
   * @param minRetainedCount the records that retention leaves in a partition
   * @param maxInFlightCount the unacknowledged records that a partition's log can hold
   */
  public record Retention(long minRetainedCount, long maxInFlightCount) {}

  /**
   * @param expiryFlags 1 for each stream without a delivery since offsets of its partition expired
   * @param unmatchedExpiredCounts the expired offsets of each partition that no stream has skipped
   */
  private record GroupProgress(
      AtomicIntegerArray deliveredCounts,
      AtomicLongArray nextOffsets,
      AtomicIntegerArray expiryFlags,
      AtomicLongArray unmatchedExpiredCounts) {}

  /**
   * @param partitionsByIndex names the partitions, which are numbered from 0 across all topics
   * @param isReadPartition whether the groups of this process read the partition with that index
   */
  public RecordChecker(
      int partitionCount,
      IntFunction<TopicPartition> partitionsByIndex,
      int producerCount,
      int groupsPerTopic,
      IntPredicate isReadPartition,
      Violations violations) {
    this.isReadPartition = isReadPartition;
    this.partitionsByIndex = partitionsByIndex;
    this.violations = violations;
    this.partitionCount = partitionCount;
    int streamCount = Math.multiplyExact(partitionCount, producerCount);
    sentCounts = new AtomicIntegerArray(streamCount);
    acknowledgedCounts = new AtomicIntegerArray(streamCount);
    for (int index = 0; index < groupsPerTopic; index++) {
      groups.add(
          new GroupProgress(
              new AtomicIntegerArray(streamCount),
              new AtomicLongArray(partitionCount),
              new AtomicIntegerArray(streamCount),
              new AtomicLongArray(partitionCount)));
    }
  }

  /** Returns a checker for one producer and one group of {@code topic}. */
  public static RecordChecker createForTopic(
      String topic, int partitionCount, Violations violations) {
    return new RecordChecker(
        partitionCount, index -> new TopicPartition(topic, index), 1, 1, _ -> true, violations);
  }

  /** Requires that this process runs all producers of the partitions. */
  public void allowExpiry(Retention newRetention) {
    retention = newRetention;
  }

  /** Returns how many records retention has deleted before a group read them, over all groups. */
  public long getExpiredCount() {
    return expiredCount.sum();
  }

  /**
   * Moves a group to {@code startOffset}, or returns false if retention cannot have deleted its
   * next record and all others below that offset.
   */
  public boolean trySkipExpired(int groupIndex, int partitionIndex, long startOffset) {
    GroupProgress group = groups.get(groupIndex);
    Retention limits = retention;
    long skippedCount = startOffset - group.nextOffsets.get(partitionIndex);
    if (limits == null || skippedCount <= 0) {
      return false;
    }
    long maxEndOffset =
        Math.min(
            sumStreams(partitionIndex, sentCounts::get),
            sumStreams(partitionIndex, acknowledgedCounts::get) + limits.maxInFlightCount());
    if (maxEndOffset - startOffset < limits.minRetainedCount()) {
      return false;
    }
    streamIndexes(partitionIndex).forEach(streamIndex -> group.expiryFlags.set(streamIndex, 1));
    group.unmatchedExpiredCounts.addAndGet(partitionIndex, skippedCount);
    group.nextOffsets.set(partitionIndex, startOffset);
    expiredCount.add(skippedCount);
    return true;
  }

  /**
   * For a consumer that resets its position by itself, before the delivery of {@code offset}: skips
   * the part of a gap that lies below the log's start offset, which is queried only after a gap.
   */
  public void skipExpiredBefore(
      int groupIndex, int partitionIndex, long offset, LongSupplier startOffsetQuery) {
    if (retention != null && offset > getNextOffset(groupIndex, partitionIndex)) {
      trySkipExpired(groupIndex, partitionIndex, Math.min(offset, startOffsetQuery.getAsLong()));
    }
  }

  /** Counts a record as sent and returns its sequence number. */
  public int assignSequence(int producerIndex, int partitionIndex) {
    return sentCounts.getAndIncrement(getStreamIndex(producerIndex, partitionIndex));
  }

  public boolean hasUnacknowledgedRecords(int producerIndex, int partitionIndex) {
    int streamIndex = getStreamIndex(producerIndex, partitionIndex);
    return acknowledgedCounts.get(streamIndex) < sentCounts.get(streamIndex);
  }

  public void countAcknowledged(int producerIndex, int partitionIndex, int recordCount) {
    acknowledgedCounts.addAndGet(getStreamIndex(producerIndex, partitionIndex), recordCount);
  }

  /**
   * Checks one consumed record, and returns whether it is a first delivery of the load. A record
   * without a value comes from a writability probe. A group that rebalances may read an offset
   * again.
   */
  public boolean checkDelivery(
      int groupIndex, int partitionIndex, long offset, @Nullable ByteBuffer value) {
    GroupProgress group = groups.get(groupIndex);
    long nextOffset = group.nextOffsets.get(partitionIndex);
    if (offset < nextOffset) {
      return false;
    }
    group.nextOffsets.setRelease(partitionIndex, offset + 1);
    if (value == null) {
      return false;
    }
    if (!RecordValues.isIntact(value, partitionIndex)) {
      violations.addViolation(
          "corrupt record",
          "%s, offset=%d".formatted(partitionsByIndex.apply(partitionIndex), offset));
      return false;
    }
    int streamIndex = getStreamIndex(RecordValues.getProducerIndex(value), partitionIndex);
    int sequence = RecordValues.getSequence(value);
    int expectedSequence = group.deliveredCounts.get(streamIndex);
    if (group.expiryFlags.get(streamIndex) != 0) {
      group.expiryFlags.set(streamIndex, 0);
      int skippedCount =
          Math.clamp(
              Math.min(
                  sequence - expectedSequence, group.unmatchedExpiredCounts.get(partitionIndex)),
              0,
              Integer.MAX_VALUE);
      group.unmatchedExpiredCounts.addAndGet(partitionIndex, -skippedCount);
      expectedSequence += skippedCount;
    }
    if (sequence != expectedSequence) {
      violations.addViolation(
          sequence < expectedSequence ? "duplicate or reordered record" : "missing record",
          "%s, group=%d, offset=%d, sequence=%d, expected %d"
              .formatted(
                  describeStream(streamIndex), groupIndex, offset, sequence, expectedSequence));
    }
    group.deliveredCounts.setRelease(streamIndex, Math.max(expectedSequence, sequence + 1));
    return sequence >= expectedSequence;
  }

  /**
   * Like {@link #checkDelivery} for group 0, in a partition that only producer 0 writes. There a
   * record's offset must equal its sequence number, also in a repeated delivery.
   */
  public boolean checkExclusiveDelivery(
      int partitionIndex, long offset, @Nullable ByteBuffer value) {
    if (value == null
        || !RecordValues.isIntact(value, partitionIndex)
        || RecordValues.getSequence(value) != offset) {
      violations.addViolation(
          "unexpected record",
          "%s, offset=%d does not hold an intact record with that sequence number"
              .formatted(partitionsByIndex.apply(partitionIndex), offset));
      return false;
    }
    return checkDelivery(0, partitionIndex, offset, value);
  }

  /** Returns a cursor over the records that have been sent so far. */
  public PendingRecords capturePendingRecords() {
    return new PendingRecords();
  }

  /**
   * Returns a check that an end offset covers what the groups have read so far, and as many records
   * as were acknowledged. Call it before requesting the offset: the groups go on reading what other
   * processes write after the broker has answered.
   */
  public LongConsumer createEndOffsetCheck(int partitionIndex) {
    long expectedMinimum = getMinimumEndOffset(partitionIndex);
    return endOffset -> {
      if (endOffset < expectedMinimum) {
        violations.addViolation(
            "truncated log",
            "%s, endOffset=%d, expected at least %d"
                .formatted(partitionsByIndex.apply(partitionIndex), endOffset, expectedMinimum));
      }
    };
  }

  private long getMinimumEndOffset(int partitionIndex) {
    long expectedMinimum = sumStreams(partitionIndex, acknowledgedCounts::get);
    for (GroupProgress group : groups) {
      expectedMinimum = Math.max(expectedMinimum, group.nextOffsets.get(partitionIndex));
    }
    return expectedMinimum;
  }

  /** Returns the offset that a group should commit once it has stopped receiving records. */
  public long getNextOffset(int groupIndex, int partitionIndex) {
    return groups.get(groupIndex).nextOffsets.get(partitionIndex);
  }

  private IntStream streamIndexes(int partitionIndex) {
    return IntStream.iterate(
        partitionIndex, index -> index < sentCounts.length(), index -> index + partitionCount);
  }

  private long sumStreams(int partitionIndex, IntToLongFunction countByStreamIndex) {
    return streamIndexes(partitionIndex).mapToLong(countByStreamIndex).sum();
  }

  private int getStreamIndex(int producerIndex, int partitionIndex) {
    return producerIndex * partitionCount + partitionIndex;
  }

  private String describeStream(int streamIndex) {
    return "%s, producer=%d"
        .formatted(
            partitionsByIndex.apply(streamIndex % partitionCount), streamIndex / partitionCount);
  }

  /** The records that were sent before some instant. Not thread-safe. */
  public final class PendingRecords {
    private final int[] expectedCounts = new int[sentCounts.length()];
    private int streamIndex;

    private PendingRecords() {
      Arrays.setAll(expectedCounts, sentCounts::get);
    }

    public boolean areAcknowledged() {
      return IntStream.range(0, expectedCounts.length)
          .allMatch(index -> acknowledgedCounts.get(index) >= expectedCounts[index]);
    }

    /**
     * Describes one of the records that is not yet acknowledged or not yet delivered to every
     * group.
     */
    public Optional<String> findIncompleteRecord() {
      for (; streamIndex < expectedCounts.length; streamIndex++) {
        int acknowledgedCount = acknowledgedCounts.get(streamIndex);
        if (acknowledgedCount < expectedCounts[streamIndex]) {
          return Optional.of(
              "unacknowledged record: %s, sequence=%d"
                  .formatted(describeStream(streamIndex), acknowledgedCount));
        }
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
          int deliveredCount = groups.get(groupIndex).deliveredCounts.get(streamIndex);
          if (deliveredCount < expectedCounts[streamIndex]
              && isReadPartition.test(streamIndex % partitionCount)
              && !hasStreamExpired(groups.get(groupIndex))) {
            return Optional.of(
                "undelivered record: %s, group=%d, sequence=%d"
                    .formatted(describeStream(streamIndex), groupIndex, deliveredCount));
          }
        }
      }
      return Optional.empty();
    }

    /** Returns whether expired offsets account for all that the stream's partition lacks. */
    private boolean hasStreamExpired(GroupProgress group) {
      int partitionIndex = streamIndex % partitionCount;
      return group.expiryFlags.get(streamIndex) != 0
          && sumStreams(
                  partitionIndex,
                  index -> Math.max(0, expectedCounts[index] - group.deliveredCounts.get(index)))
              <= group.unmatchedExpiredCounts.get(partitionIndex);
    }
  }
}
