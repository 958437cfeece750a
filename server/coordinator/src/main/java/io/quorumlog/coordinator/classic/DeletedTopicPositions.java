package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.classic.ConsumerSubscriptions.TopicEntry;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.metadata.ClusterImage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Detects a member that may hold a position in a deleted topic. Classic consumers track positions
 * by topic name, and would commit it to a new topic of that name.
 */
final class DeletedTopicPositions {
  private DeletedTopicPositions() {}

  /** A member reads its positions again, except in the topics that it has reported as owned. */
  static void handleAssignment(ClassicMember member, String protocolName, ClusterImage image) {
    Set<String> deletedNames =
        member.metadataOffset == 0 ? Set.of() : findDeletedAssignedNames(member, image);
    byte[] metadata = deletedNames.isEmpty() ? null : member.findMetadata(protocolName);
    var parsed = metadata == null ? null : ConsumerSubscriptions.parseMetadata(metadata);
    if (parsed == null
        || parsed.ownedPartitions().stream()
            .noneMatch(entry -> deletedNames.contains(entry.topicName()))) {
      member.metadataOffset = image.getEndOffset();
    }
  }

  /** Returns whether {@code offsets} include the successor of a topic that the member has read. */
  static boolean isCommitOutdated(
      ClassicMember member, List<TopicOffsets> offsets, ClusterImage image) {
    Set<String> deletedNames = findDeletedAssignedNames(member, image);
    if (deletedNames.isEmpty()) {
      member.metadataOffset = image.getEndOffset();
      return false;
    }
    return offsets.stream()
        .map(topic -> image.getTopic(topic.topicId()))
        .anyMatch(topic -> topic != null && deletedNames.contains(topic.getName()));
  }

  private static Set<String> findDeletedAssignedNames(ClassicMember member, ClusterImage image) {
    Set<String> deletedNames =
        image.getTopicDeletions().findNamesDeletedAfter(member.metadataOffset);
    var assignment =
        deletedNames.isEmpty() ? null : ConsumerSubscriptions.parseAssignment(member.assignment);
    return assignment == null
        ? Set.of()
        : assignment.partitions().stream()
            .map(TopicEntry::topicName)
            .filter(deletedNames::contains)
            .collect(Collectors.toSet());
  }
}
