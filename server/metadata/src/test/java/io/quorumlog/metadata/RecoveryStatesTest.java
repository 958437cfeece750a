package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.RecoveryHistory.ReplacedDisk;
import io.quorumlog.metadata.RecoveryHistory.UncleanElection;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryStatesTest {
  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final PartitionId PARTITION_ID = new PartitionId(TOPIC_ID, 0);
  private static final RecoveryState STATE =
      new RecoveryState(PARTITION_ID, 3, new CommitBound(4, 100));
  private static final RecoveryHistory HISTORY =
      new RecoveryHistory(
          PARTITION_ID,
          new UncleanElection(3, RecoveryState.NO_EPOCH, 1, 50),
          List.of(new ReplacedDisk(1, new UUID(2, 2), new UUID(3, 3), 1000)));

  private ClusterImage image = ClusterImages.createEmpty();

  @BeforeEach
  void recordState() {
    applyRecords(
        new MetadataRecord.CreateTopic(TOPIC_ID, "orders", Map.of()),
        new MetadataRecord.AddPartitions(
            TOPIC_ID, List.of(new MetadataRecord.NewPartition(new int[] {1, 2, 3}, 1, 0b001))),
        new MetadataRecord.SetRecoveryStates(List.of(STATE)));
  }

  @Test
  void survivesSnapshot() {
    image = MetadataSnapshots.decode(1, MetadataSnapshots.encode(image), image);

    assertThat(getState()).isEqualTo(STATE);
  }

  @Test
  void keepsCommitBoundUntilIsrGrows() {
    changeIsr(2, 0b010, 0b101);
    assertThat(getState()).isEqualTo(STATE);

    changeIsr(2, 0b011, 0b100);
    assertThat(getState()).isEqualTo(STATE.withCommitBound(null));
  }

  @Test
  void dropsCommitBoundWhenMinIsrChanges() {
    applyRecords(new MetadataRecord.SetTopicConfig(TOPIC_ID, Map.of("min.insync.replicas", "1")));

    assertThat(getState()).isEqualTo(STATE.withCommitBound(null));
  }

  @Test
  void dropsCommitBoundWhenReplicasChange() {
    applyRecords(
        new MetadataRecord.ChangeReplicas(
            TOPIC_ID, new int[] {1}, null, new PartitionChange(0, 1, true, 1, 0, 0)));

    assertThat(getState()).isEqualTo(STATE.withCommitBound(null));
  }

  @Test
  void keepsReplacedDisksAcrossSnapshotUntilPartitionHasLeader() {
    changeIsr(PartitionState.NO_LEADER, 0, 0b110);
    applyRecords(new MetadataRecord.SetRecoveryHistories(List.of(HISTORY)));
    image = MetadataSnapshots.decode(3, MetadataSnapshots.encode(image), image);
    assertThat(image.getRecoveryStates().getHistory(PARTITION_ID)).isEqualTo(HISTORY);

    changeIsr(2, 0b010, 0b100);

    assertThat(image.getRecoveryStates().getHistory(PARTITION_ID))
        .isEqualTo(HISTORY.withReplacedDisks(List.of()));
  }

  @Test
  void dropsStateWithItsTopic() {
    applyRecords(new MetadataRecord.SetRecoveryHistories(List.of(HISTORY)));
    applyRecords(new MetadataRecord.DeleteTopic(TOPIC_ID));

    assertThat(image.getRecoveryStates().listStates()).isEmpty();
    assertThat(image.getRecoveryStates().listHistories()).isEmpty();
  }

  private RecoveryState getState() {
    return image.getRecoveryStates().getState(PARTITION_ID);
  }

  private void changeIsr(int leaderId, int isrMask, int elrMask) {
    applyRecords(
        new MetadataRecord.ChangePartitions(
            TOPIC_ID, List.of(new PartitionChange(0, leaderId, true, isrMask, elrMask, 0))));
  }

  private void applyRecords(MetadataRecord... records) {
    image =
        image
            .applyBatch(image.getEndOffset() + 1, MetadataBatches.encode(List.of(records)))
            .image();
  }
}
