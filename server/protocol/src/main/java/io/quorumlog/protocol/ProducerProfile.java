package io.quorumlog.protocol;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one connection reveals about the metadata that a Java producer holds. It is empty for other
 * clients.
 */
public final class ProducerProfile {
  private static final String JAVA_CLIENT_NAME = "apache-kafka-java";

  /** A rebuild then takes about 3 ms. */
  private static final int MAX_HINTED_PARTITION_COUNT = 1_000;

  /** Null unless the client is the Java one. The partition limit bounds its size. */
  private @Nullable Set<UUID> writtenTopicIds;

  private long partitionCount;

  void setClientSoftwareName(String name) {
    if (writtenTopicIds == null && name.equals(JAVA_CLIENT_NAME)) {
      writtenTopicIds = new HashSet<>();
    }
  }

  public boolean isJavaClient() {
    return writtenTopicIds != null;
  }

  /** Notes that the client writes to a topic, and so holds the metadata of all its partitions. */
  public void recordWrittenTopic(UUID topicId, int topicPartitionCount) {
    if (writtenTopicIds != null && allowsHints() && writtenTopicIds.add(topicId)) {
      partitionCount += topicPartitionCount;
    }
  }

  /** Returns whether the topic is among the first that the client wrote to on this connection. */
  public boolean hasWrittenTopic(UUID topicId) {
    return writtenTopicIds != null && writtenTopicIds.contains(topicId);
  }

  /**
   * Returns whether Produce responses should carry leader hints (KIP-951). The Java producer
   * rebuilds its metadata for all its partitions, on its only network thread, after every response
   * with a new hint. With thousands of partitions, that takes longer than the one Metadata request
   * which a refusal triggers anyway. See journal/broker-failover.md.
   */
  public boolean allowsHints() {
    return partitionCount <= MAX_HINTED_PARTITION_COUNT;
  }
}
