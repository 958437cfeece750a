package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.admin.TopicSettings;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartitionTrackerTest {
  private static final PartitionId PARTITION_ID = new PartitionId(new UUID(1, 1), 0);

  private final PartitionTracker tracker = new PartitionTracker();
  private ClusterImage image = ClusterImages.createEmpty();

  @BeforeEach
  void createTopic() {
    applyRecords(
        new MetadataRecord.CreateTopic(
            PARTITION_ID.topicId(), "orders", Map.of("min.insync.replicas", "2")),
        new MetadataRecord.AddPartitions(
            PARTITION_ID.topicId(), List.of(new NewPartition(new int[] {1, 2, 3}, 1, 0b111))));
  }

  @Test
  void tracksPartitionWithElrOnlyWhileBelowItsMinIsr() {
    changeIsr(0b011, 0b100);
    assertThat(tracker.getSuspendedPartitions()).isEmpty();
    assertThat(tracker.getFailbackCandidates().getLaggingReplicaCount(3)).isOne();

    setMinIsr(3);
    assertThat(tracker.getSuspendedPartitions()).containsExactly(PARTITION_ID);
    setMinIsr(2);
    assertThat(tracker.getSuspendedPartitions()).isEmpty();
    changeIsr(0b001, 0b110);
    assertThat(tracker.getSuspendedPartitions()).containsExactly(PARTITION_ID);

    changeIsr(0b111, 0);
    assertThat(tracker.getSuspendedPartitions()).isEmpty();
    assertThat(tracker.getFailbackCandidates().getLaggingReplicaCount(3)).isZero();
  }

  @Test
  void countsTargetReplicasForTheNextActiveController() {
    applyRecords(
        ReplicaChanges.planStart(
            PARTITION_ID, image.getPartition(PARTITION_ID), new int[] {1, 2, 4}));
    assertThat(countReplicas()).containsExactly(1, 1, 0, 1);

    applyRecords(new MetadataRecord.DeleteTopic(PARTITION_ID.topicId()));
    assertThat(countReplicas()).containsExactly(0, 0, 0, 0);
  }

  private int[] countReplicas() {
    var placer = new ReplicaPlacer(TopicSettings.parsePlacement(new Settings(Map.of())));
    placer.replaceLoad(tracker.getPlacementLoad());
    return IntStream.rangeClosed(1, 4).map(placer::getReplicaCount).toArray();
  }

  private void changeIsr(int isrMask, int elrMask) {
    applyRecords(
        new MetadataRecord.ChangePartitions(
            PARTITION_ID.topicId(),
            List.of(new PartitionChange(0, 1, false, isrMask, elrMask, 0))));
  }

  private void setMinIsr(int minIsr) {
    applyRecords(
        new MetadataRecord.SetTopicConfig(
            PARTITION_ID.topicId(), Map.of("min.insync.replicas", Integer.toString(minIsr))));
  }

  private void applyRecords(MetadataRecord... records) {
    MetadataDelta delta = image.applyRecords(image.getEndOffset() + 1, List.of(records));
    image = delta.image();
    tracker.applyDelta(delta, 0);
  }
}
