package io.quorumlog.protocol;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;

/**
 * What one connection reveals about the metadata that a Java producer holds. It is empty for other
 * clients.
 */
public final class WrittenTopics {

  /** A rebuild then takes about 3 ms. */
  private static final int MAX_HINTED_PARTITION_COUNT = 1_000;

  /** The number of topics that count as part of the fixed state of a connection. */
  private static final int UNCHARGED_TOPIC_COUNT = 4;

  /** A hash set entry and its id, which outlives a deleted topic. */
  private static final int TOPIC_ENTRY_BYTES = 80;

  /** Charges a number of bytes to the memory budget, or returns false if they do not fit. */
  private final IntPredicate memoryCharger;

  /** The partition limit bounds its size. */
  private final Set<UUID> writtenTopicIds = new HashSet<>();

  private long partitionCount;
  private long chargedBytes;

  /** If set, {@link #partitionCount} is only a lower bound, and no further topic is recorded. */
  private boolean chargeRefused;

  WrittenTopics(IntPredicate memoryCharger) {
    this.memoryCharger = memoryCharger;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Notes that the client writes to a topic, and so holds the metadata of all its partitions. */
  public void recordWrittenTopic(UUID topicId, int topicPartitionCount) {
    if (!allowsHints() || writtenTopicIds.contains(topicId)) {
      return;
    }
    if (writtenTopicIds.size() >= UNCHARGED_TOPIC_COUNT) {
      if (!memoryCharger.test(TOPIC_ENTRY_BYTES)) {
        chargeRefused = true;
        return;
      }
      chargedBytes += TOPIC_ENTRY_BYTES;
    }
    writtenTopicIds.add(topicId);
    partitionCount += topicPartitionCount;
  }

  /** Returns whether the topic is among the first that the client wrote to on this connection. */
  public boolean hasWrittenTopic(UUID topicId) {
    return writtenTopicIds.contains(topicId);
  }

  /**
   * Returns whether Produce responses should carry leader hints (KIP-951). The Java producer
   * rebuilds its metadata for all its partitions, on its only network thread, after every response
   * with a new hint. With thousands of partitions, that takes longer than the one Metadata request
   * which a refusal triggers anyway. See journal/broker-failover.md.
   */
  public boolean allowsHints() {
    return !chargeRefused && partitionCount <= MAX_HINTED_PARTITION_COUNT;
  }
}
