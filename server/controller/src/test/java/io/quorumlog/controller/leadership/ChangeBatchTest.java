package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeBatchTest {
  private static final UUID TOPIC_ID = new UUID(1, 1);

  @Test
  void mergesEqualChangesOf64Partitions() {
    List<PartitionChange> changes =
        IntStream.range(0, 256)
            .mapToObj(index -> new PartitionChange(index, 1, false, 0b101, 0, 0))
            .toList();

    assertThat(buildChanges(FeatureLevels.GROUPS_PARTITIONS, changes))
        .extracting(PartitionChange::getIndexMask)
        .containsExactly(-1L, -1L, -1L, -1L);
  }

  @Test
  void keepsTheChangeOfEachPartition() {
    var random = new Random(1);
    List<PartitionChange> changes = new ArrayList<>();
    for (int index = 0; index < 5000; index += random.nextInt(1, 4)) {
      changes.add(
          new PartitionChange(
              index,
              random.nextInt(2),
              random.nextBoolean(),
              random.nextInt(2),
              random.nextInt(2),
              random.nextInt(2)));
    }
    Collections.shuffle(changes, random);

    List<PartitionChange> merged = buildChanges(FeatureLevels.GROUPS_PARTITIONS, changes);

    assertThat(merged).hasSizeLessThan(changes.size());
    assertThat(merged.stream().flatMap(change -> change.splitByPartition().stream()))
        .containsExactlyInAnyOrderElementsOf(changes);
    assertThat(buildChanges(FeatureLevels.GROUPS_PARTITIONS - 1, merged))
        .containsExactlyInAnyOrderElementsOf(changes);
  }

  private static List<PartitionChange> buildChanges(int level, List<PartitionChange> changes) {
    var batch =
        new ChangeBatch(
            ClusterImages.createEmpty()
                .applyRecords(1, List.of(new MetadataRecord.SetFeatureLevel(level)))
                .image());
    changes.forEach(
        change -> batch.addChange(new PartitionId(TOPIC_ID, change.partitionIndex()), change));
    return ((MetadataRecord.ChangePartitions) batch.buildRecords().getFirst()).changes();
  }
}
