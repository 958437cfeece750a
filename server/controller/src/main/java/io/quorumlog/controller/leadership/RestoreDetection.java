package io.quorumlog.controller.leadership;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.ControllerRequest.Register;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.List;

/**
 * Fences the transactional producers that may have outlived a restore of all nodes. The backup of a
 * cleanly stopped cluster is consistent, so the only evidence is that the disks are copies.
 */
final class RestoreDetection {
  private RestoreDetection() {}

  /** Marks the leaderless offsets partitions that the verified disk of {@code request} can lead. */
  static List<MetadataRecord> planRestoreMarks(
      ClusterImage image, BrokerRegistration previous, Register request) {
    TopicImage topic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (topic == null
        || image.getFeatures().level() < FeatureLevels.TRANSACTION_RECOVERY
        || DiskCheck.hasRunOnThisDisk(previous.incarnationId(), request)) {
      return List.of();
    }
    List<RecoveryState> states = new ArrayList<>();
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      PartitionState state = topic.getPartition(index);
      if (state.leaderId() == PartitionState.NO_LEADER
          && (state.elrMask() & state.getReplicaBit(request.brokerId())) != 0) {
        states.add(
            image
                .getRecoveryStates()
                .getState(new PartitionId(topic.getId(), index))
                .withRestoredLeaderEpoch(image.getNextLeaderEpoch(state)));
      }
    }
    return states.isEmpty() ? List.of() : List.of(new MetadataRecord.SetRecoveryStates(states));
  }
}
