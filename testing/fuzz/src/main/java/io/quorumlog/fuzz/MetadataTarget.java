package io.quorumlog.fuzz;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataSnapshots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Applies generated and changed metadata batches and snapshots. Each is either refused as malformed
 * or contradictory, or gives an image that its own snapshot reproduces.
 */
final class MetadataTarget implements Target {
  @Override
  public void runInput(FuzzInput input) {
    UUID topicId = new UUID(1, 0);
    var partition = new MetadataRecord.NewPartition(new int[] {1, 2, 3}, 1, 0b111);
    ClusterImage image =
        ClusterImages.createEmpty()
            .applyRecords(
                1,
                List.of(
                    new MetadataRecord.CreateTopic(topicId, "a", Map.of()),
                    new MetadataRecord.AddPartitions(topicId, List.of(partition, partition))))
            .image();
    while (input.hasBytes()) {
      try {
        image = input.readOneIn(4) ? loadChangedSnapshot(input, image) : applyBatch(input, image);
      } catch (MalformedMessageException | StartupException | InvariantViolationException e) {
        continue;
      }
      ClusterImage restored =
          MetadataSnapshots.decode(
              image.getEndOffset(), MetadataSnapshots.encode(image), ClusterImages.createEmpty());
      if (!Arrays.equals(MetadataSnapshots.encode(restored), MetadataSnapshots.encode(image))) {
        throw new AssertionError(
            "the snapshot at endOffset=%d restores another image".formatted(image.getEndOffset()));
      }
    }
  }

  private static ClusterImage applyBatch(FuzzInput input, ClusterImage image) {
    List<MetadataRecord> records = new ArrayList<>();
    for (int count = 1 + input.readIndex(2); count > 0; count--) {
      MetadataRecord record = RecordGenerator.generateRecord(input, MetadataRecord.class);
      if (record != null) {
        records.add(record);
      }
    }
    byte[] payload = MetadataBatches.encode(records);
    return image
        .applyRecords(
            image.getEndOffset() + 1,
            MetadataBatches.decode(input.readOneIn(3) ? input.mutateBytes(payload, 0) : payload))
        .image();
  }

  private static ClusterImage loadChangedSnapshot(FuzzInput input, ClusterImage image) {
    byte[] snapshot = input.mutateBytes(MetadataSnapshots.encode(image), 0);
    return ClusterImages.compareImages(
            image, MetadataSnapshots.decode(image.getEndOffset() + 1, snapshot, image))
        .image();
  }
}
