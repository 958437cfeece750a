package io.quorumlog.simulation;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * When a name is reused or an unclean election commits, no earlier leader has all the followers
 * that it needs. This reads the brokers' own images, so it does not depend on a client's request.
 */
final class HandoverCheck {
  private final Map<Integer, ClusterImage> imagesByRunningBrokerId = new TreeMap<>();

  private HandoverCheck(List<ClusterNode> brokers) {
    brokers.stream()
        .filter(broker -> broker.getMachine().isRunning() && broker.isRegisteredBroker())
        .forEach(broker -> imagesByRunningBrokerId.put(broker.getId(), broker.getImage()));
  }

  static Optional<String> findViolation(
      List<ClusterNode> brokers, ClusterImage previous, ClusterImage image) {
    var check = new HandoverCheck(brokers);
    for (TopicImage topic : image.getTopics()) {
      if (previous.getTopic(topic.getId()) == null
          && check.servesPredecessor(topic, image.getEndOffset())) {
        return Optional.of(
            "topic %s was created while its predecessor can take writes or commits"
                .formatted(topic.getName()));
      }
    }
    for (RecoveryState state : image.getRecoveryStates().listStates()) {
      if (state.uncleanLeaderEpoch()
              > previous.getRecoveryStates().getState(state.partitionId()).uncleanLeaderEpoch()
          && check.imagesByRunningBrokerId.keySet().stream()
              .anyMatch(
                  id -> check.canCommit(id, state.partitionId(), state.uncleanLeaderEpoch()))) {
        return Optional.of(
            "partition %s was elected while an earlier leader can commit"
                .formatted(state.partitionId()));
      }
    }
    return Optional.empty();
  }

  private boolean servesPredecessor(TopicImage topic, long endOffset) {
    return imagesByRunningBrokerId.entrySet().stream()
        .anyMatch(
            entry -> {
              ClusterImage image = entry.getValue();
              TopicImage known = image.getTopic(topic.getName());
              return known != null
                  && !known.getId().equals(topic.getId())
                  && image.getEndOffset() < endOffset
                  && (canCommitToAnyPartition(entry.getKey(), known)
                      || canCommitToAnyPartition(
                          entry.getKey(), image.getTopic(TopicImage.OFFSETS_TOPIC_NAME)));
            });
  }

  private boolean canCommitToAnyPartition(int brokerId, @Nullable TopicImage topic) {
    return topic != null
        && IntStream.range(0, topic.getPartitionCount())
            .anyMatch(
                index ->
                    canCommit(brokerId, new PartitionId(topic.getId(), index), Integer.MAX_VALUE));
  }

  /** Returns whether the broker leads below {@code endEpoch}, and its ISR and ELR follow it. */
  private boolean canCommit(int brokerId, PartitionId partitionId, int endEpoch) {
    PartitionState state = findState(brokerId, partitionId);
    return state != null
        && state.leaderId() == brokerId
        && state.leaderEpoch() < endEpoch
        && Arrays.stream(state.selectReplicas(state.isrMask() | state.elrMask()))
            .allMatch(
                memberId -> {
                  PartitionState memberState = findState(memberId, partitionId);
                  return memberState != null && memberState.leaderEpoch() <= state.leaderEpoch();
                });
  }

  private @Nullable PartitionState findState(int brokerId, PartitionId partitionId) {
    ClusterImage image = imagesByRunningBrokerId.get(brokerId);
    return image == null ? null : image.getPartition(partitionId);
  }
}
