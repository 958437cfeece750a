package io.quorumlog.broker.produce;

/** Identifies the batches of one producer epoch in one partition. Its size is bounded. */
record StreamKey(String topicName, int partitionIndex, long producerId, short producerEpoch) {
  /** One more than the longest valid topic name, so only invalid names are truncated. */
  private static final int MAX_NAME_LENGTH = 250;

  StreamKey(PartitionAppend append) {
    this(
        append.topicName.substring(0, Math.min(append.topicName.length(), MAX_NAME_LENGTH)),
        append.partitionIndex,
        append.producerId,
        append.producerEpoch);
  }
}
