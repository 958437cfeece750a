package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.state.PartitionSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;

/**
 * Computes a target assignment in which each subscribed partition belongs to exactly one of its
 * subscribers. Applied to its own result, it changes nothing.
 */
interface Assignor {
  /** The first is the default. */
  List<Assignor> ALL = List.of(new UniformAssignor(), new RangeAssignor());

  /** A member as an assignor sees it. */
  record Subscriber(Set<UUID> topicIds, PartitionSet previousTarget) {}

  String getName();

  /**
   * Returns the target of each subscriber, in the order of {@code subscribers}.
   *
   * @param partitionCounts has exactly the topics that have a subscriber
   */
  List<PartitionSet> assignPartitions(
      List<Subscriber> subscribers, SortedMap<UUID, Integer> partitionCounts);
}
