package io.quorumlog.coordinator.state;

import java.util.List;
import java.util.stream.Stream;

/** The partitions that a transaction writes to, and the groups whose offsets it commits. */
public record Participants(PartitionSet partitions, List<String> groupIds) {
  public static final Participants EMPTY = new Participants(PartitionSet.EMPTY, List.of());

  public static Participants ofPartitions(PartitionSet partitions) {
    return new Participants(partitions, List.of());
  }

  public static Participants ofGroup(String groupId) {
    return new Participants(PartitionSet.EMPTY, List.of(groupId));
  }

  public int countParticipants() {
    return partitions.countPartitions() + groupIds.size();
  }

  public boolean isEmpty() {
    return partitions.isEmpty() && groupIds.isEmpty();
  }

  public Participants subtract(Participants other) {
    return new Participants(
        partitions.subtract(other.partitions),
        groupIds.stream().filter(groupId -> !other.groupIds.contains(groupId)).toList());
  }

  Participants union(Participants other) {
    return new Participants(
        partitions.union(other.partitions),
        Stream.concat(groupIds.stream(), other.groupIds.stream()).distinct().toList());
  }
}
