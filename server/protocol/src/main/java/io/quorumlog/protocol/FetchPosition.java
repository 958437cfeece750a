package io.quorumlog.protocol;

import org.apache.kafka.common.Uuid;

/** An offset of a partition as a Fetch names it: with an empty topic name, or a zero topic id. */
public record FetchPosition(String topicName, Uuid topicId, int partitionIndex, long offset) {}
