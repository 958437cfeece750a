package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MetadataFootprintTest {
  private static final Map<String, String> OVERRIDES =
      Map.of("retention.ms", "259200000", "cleanup.policy", "delete", "min.insync.replicas", "2");

  private ClusterImage image = ClusterImages.createEmpty();

  @Test
  void fitsDesignSizeWithoutShrinkingClientPools() {
    for (int index = 0; index < 33_334; index++) {
      createTopic(index);
    }

    long metadataBytes = MetadataFootprint.estimateImage(image);
    var budget = new MemoryBudget(128L << 20, 128L << 20);
    assertThat(MemoryBudget.computeStoredStateBytes(1500, metadataBytes))
        .isLessThan(MemoryBudget.computeStoredStateLimit(budget.heapBytes()) * 3 / 4);
    assertThat(budget.subtractStoredState(0, metadataBytes)).isEqualTo(budget);
  }

  @Test
  void sharesEqualConfigsAcrossBatchesUntilLastTopicIsDeleted() {
    UUID firstId = createTopic(1);
    UUID secondId = createTopic(2);
    long sharedBytes = MetadataFootprint.estimateImage(image);
    assertThat(image.getTopic(secondId).getConfig()).isSameAs(image.getTopic(firstId).getConfig());

    applyRecords(new MetadataRecord.SetTopicConfig(firstId, Map.of("retention.ms", "1000")));
    assertThat(MetadataFootprint.estimateImage(image)).isGreaterThan(sharedBytes);
    applyRecords(new MetadataRecord.SetTopicConfig(firstId, OVERRIDES));
    assertThat(MetadataFootprint.estimateImage(image)).isEqualTo(sharedBytes);
    image = MetadataSnapshots.decode(image.getEndOffset(), MetadataSnapshots.encode(image), image);
    assertThat(MetadataFootprint.estimateImage(image)).isEqualTo(sharedBytes);

    applyRecords(new MetadataRecord.DeleteTopic(firstId), new MetadataRecord.DeleteTopic(secondId));
    assertThat(MetadataFootprint.estimateImage(image)).isZero();
  }

  private UUID createTopic(int index) {
    var topicId = new UUID(1, index);
    var partition = new MetadataRecord.NewPartition(new int[] {1, 2, 3}, 1, 0b111);
    applyRecords(
        new MetadataRecord.CreateTopic(
            topicId, "logistics.shipments.depot-" + (100_000 + index), OVERRIDES),
        new MetadataRecord.AddPartitions(topicId, Collections.nCopies(6, partition)));
    return topicId;
  }

  private void applyRecords(MetadataRecord... records) {
    image = image.applyRecords(image.getEndOffset() + 1, List.of(records)).image();
  }
}
