package io.quorumlog.metadata;

import java.util.List;
import java.util.UUID;

/**
 * One topic in a {@link ClusterImage}. An unchanged topic is the same object in successive images.
 */
public interface TopicImage {
  /** The topic that holds consumer groups. Its partition count never changes. */
  String OFFSETS_TOPIC_NAME = "__consumer_offsets";

  UUID getId();

  String getName();

  TopicConfig getConfig();

  /** Returns whether an operator has ever chosen the replicas of one of its partitions. */
  boolean isPinned();

  int getPartitionCount();

  /** Builds the state of an existing partition from the columns. */
  PartitionState getPartition(int partitionIndex);

  /** Divides all partitions by their states. */
  List<PartitionGroup> listGroups();

  /**
   * Divides the existing partitions {@code firstIndex + i}, for each bit i of {@code indexMask}, by
   * their states. {@code firstIndex} is a multiple of 64.
   */
  List<PartitionGroup> listGroups(int firstIndex, long indexMask);

  /** Returns the leader epoch of an existing partition without allocating. */
  int getLeaderEpoch(int partitionIndex);

  /** Returns the partition epoch of an existing partition without allocating. */
  int getPartitionEpoch(int partitionIndex);

  /** Returns the leader of an existing partition without allocating. */
  int getLeaderId(int partitionIndex);

  /**
   * Returns whether the partition exists and has a replica on {@code brokerId}, without allocating.
   */
  boolean hasReplica(int partitionIndex, int brokerId);

  /**
   * Returns the indexes of the partitions that are being reassigned, without reading the others.
   */
  List<Integer> listReassigningPartitions();
}
