package io.quorumlog.broker.produce;

import java.util.Comparator;

/** Identifies the batches of one producer epoch in one partition. Its size is bounded. */
record StreamKey(String topicName, int partitionIndex, long producerId, short producerEpoch)
    implements Comparable<StreamKey> {
  private static final Comparator<StreamKey> ORDER =
      Comparator.comparing(StreamKey::topicName)
          .thenComparingInt(StreamKey::partitionIndex)
          .thenComparingLong(StreamKey::producerId)
          .thenComparingInt(StreamKey::producerEpoch);

  /** One more than the longest valid topic name, so only invalid names are truncated. */
  private static final int MAX_NAME_LENGTH = 250;

  StreamKey(PartitionAppend append) {
    this(
        append.topicName.substring(0, Math.min(append.topicName.length(), MAX_NAME_LENGTH)),
        append.partitionIndex,
        append.producerId,
        append.producerEpoch);
  }

  /** Keeps a hash table's search among colliding keys logarithmic. */
  @Override
  public int compareTo(StreamKey other) {
    return ORDER.compare(this, other);
  }
}
