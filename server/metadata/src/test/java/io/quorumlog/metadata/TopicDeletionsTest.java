package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicDeletionsTest {
  private static final UUID OLD_TOPIC_ID = new UUID(1, 1);
  private static final UUID NEW_TOPIC_ID = new UUID(2, 2);

  private ClusterImage image = ClusterImages.createEmpty();

  @ParameterizedTest
  @CsvSource({"0, 1", "100, 100"})
  void partitionAddedToRecreatedTopicStartsAboveFormerEpochs(
      int minLeaderEpoch, int expectedEpoch) {
    applyRecords(new MetadataRecord.SetFeatureLevel(FeatureLevels.CONTINUES_LEADER_EPOCHS));
    applyRecords(createTopic(OLD_TOPIC_ID), addPartition(OLD_TOPIC_ID), addPartition(OLD_TOPIC_ID));
    applyRecords(new MetadataRecord.DeleteTopic(OLD_TOPIC_ID));
    applyRecords(createTopic(NEW_TOPIC_ID), addPartition(NEW_TOPIC_ID));
    applyRecords(new MetadataRecord.SkipEpochs(minLeaderEpoch, 0));

    applyRecords(addPartition(NEW_TOPIC_ID));

    assertThat(Objects.requireNonNull(image.getTopic(NEW_TOPIC_ID)).getPartition(1).leaderEpoch())
        .isEqualTo(expectedEpoch);
  }

  private static MetadataRecord createTopic(UUID topicId) {
    return new MetadataRecord.CreateTopic(topicId, "orders", Map.of());
  }

  private static MetadataRecord addPartition(UUID topicId) {
    return new MetadataRecord.AddPartitions(
        topicId, List.of(new MetadataRecord.NewPartition(new int[] {1}, 1, 1)));
  }

  private void applyRecords(MetadataRecord... records) {
    image =
        image
            .applyBatch(image.getEndOffset() + 1, MetadataBatches.encode(List.of(records)))
            .image();
  }
}
