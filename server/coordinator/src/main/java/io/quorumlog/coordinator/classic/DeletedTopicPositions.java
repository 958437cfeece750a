package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.classic.ConsumerSubscriptions.TopicEntry;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Detects a member that may hold a position in a deleted topic. Classic consumers track positions
 * by topic name, and would commit it to a new topic of that name.
 *
 * <p>The image lists only the latest deletions. If it omits one since the member read its
 * positions, and the assigned topics are not known to have kept their ids, the member may commit
 * only where the current topic already has an offset.
 */
final class DeletedTopicPositions {
  private DeletedTopicPositions() {}

  /** A member reads its positions again, except in the topics that it has reported as owned. */
  static void handleAssignment(ClassicMember member, String protocolName, ClusterImage image) {
    Set<String> deletedNames =
        member.metadataOffset == 0 ? Set.of() : findDeletedAssignedNames(member, image);
    boolean mayBeAnyTopic = member.metadataOffset != 0 && omitsDeletions(member, image);
    byte[] metadata =
        deletedNames.isEmpty() && !mayBeAnyTopic ? null : member.findMetadata(protocolName);
    var parsed = metadata == null ? null : ConsumerSubscriptions.parseMetadata(metadata);
    if (parsed == null
        || parsed.ownedPartitions().stream()
            .noneMatch(entry -> mayBeAnyTopic || deletedNames.contains(entry.topicName()))) {
      recordCurrentTopics(member, image);
    } else if (member.topicIdsHash != hashAssignedTopicIds(member, image)) {
      member.topicIdsHash = 0;
    }
  }

  /** Called before the assignment is cleared, while {@code topicIdsHash} still describes it. */
  static void handleRevocation(ClassicMember member, ClusterImage image) {
    if (member.metadataOffset < image.getTopicDeletions().omittedEndOffset()
        && !omitsDeletions(member, image)) {
      member.metadataOffset = image.getEndOffset();
    }
  }

  /** Records that the member has positions only in the topics of {@code image}. */
  static void recordCurrentTopics(ClassicMember member, ClusterImage image) {
    member.metadataOffset = image.getEndOffset();
    member.topicIdsHash = hashAssignedTopicIds(member, image);
  }

  /** Returns whether {@code offsets} include the successor of a topic that the member has read. */
  static boolean isCommitOutdated(
      ClassicMember member, List<TopicOffsets> offsets, GroupHost host, String groupId) {
    ClusterImage image = host.getImage();
    Set<String> deletedNames = findDeletedAssignedNames(member, image);
    if (omitsDeletions(member, image)) {
      if (!host.hasCommittedOffsets(groupId, collectPartitions(offsets))) {
        return true;
      }
    } else if (deletedNames.isEmpty()) {
      member.metadataOffset = image.getEndOffset();
      return false;
    }
    return offsets.stream()
        .map(topic -> image.getTopic(topic.topicId()))
        .anyMatch(topic -> topic != null && deletedNames.contains(topic.getName()));
  }

  private static boolean omitsDeletions(ClassicMember member, ClusterImage image) {
    return member.metadataOffset < image.getTopicDeletions().omittedEndOffset()
        && (member.topicIdsHash == 0 || member.topicIdsHash != hashAssignedTopicIds(member, image));
  }

  /** Returns 0 unless {@code image} has every assigned topic. The ids are random. */
  private static long hashAssignedTopicIds(ClassicMember member, ClusterImage image) {
    var assignment = ConsumerSubscriptions.parseAssignment(member.assignment);
    if (assignment == null) {
      return 0;
    }
    long hash = 0;
    for (TopicEntry entry : assignment.partitions()) {
      TopicImage topic = image.getTopic(entry.topicName());
      if (topic == null) {
        return 0;
      }
      hash += 31 * topic.getId().getMostSignificantBits() + topic.getId().getLeastSignificantBits();
    }
    return hash;
  }

  private static PartitionSet collectPartitions(List<TopicOffsets> offsets) {
    var partitions = new PartitionSet.Builder();
    for (TopicOffsets topic : offsets) {
      for (int partitionIndex : topic.partitionIndexes()) {
        partitions.addPartition(topic.topicId(), partitionIndex);
      }
    }
    return partitions.build();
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
