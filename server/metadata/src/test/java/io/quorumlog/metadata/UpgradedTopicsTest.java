package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradedTopicsTest {
  @ParameterizedTest
  @CsvSource({
    "1, orders, true",
    "2, orders, true",
    "2, __consumer_offsets, false",
    "3, orders, false"
  })
  void pinsTheTopicsOfLevelsThatRecordedNoExplicitAssignments(
      int level, String name, boolean isPinned) {
    var topicId = new UUID(1, 1);
    ClusterImage image =
        ClusterImages.createEmpty()
            .applyRecords(1, List.of(new MetadataRecord.SetFeatureLevel(level)))
            .image()
            .applyRecords(
                2,
                List.of(
                    new MetadataRecord.CreateTopic(topicId, name, Map.of()),
                    new MetadataRecord.AddPartitions(
                        topicId, List.of(new MetadataRecord.NewPartition(new int[] {1}, 1, 1)))))
            .image()
            .applyRecords(3, List.of(new MetadataRecord.SetFeatureLevel(4)))
            .image();
    assertThat(Objects.requireNonNull(image.getTopic(topicId)).isPinned()).isEqualTo(isPinned);
  }
}
