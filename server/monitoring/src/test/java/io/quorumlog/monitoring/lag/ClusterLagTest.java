package io.quorumlog.monitoring.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.monitoring.lag.BrokerReport.GroupOffsets;
import io.quorumlog.monitoring.lag.BrokerReport.LedPartition;
import io.quorumlog.monitoring.lag.ClusterLag.GroupLag;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClusterLagTest {
  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final ClusterImage IMAGE =
      ClusterImages.createEmpty()
          .applyRecords(
              1,
              List.of(
                  new MetadataRecord.CreateTopic(TOPIC_ID, "orders", Map.of()),
                  new MetadataRecord.AddPartitions(
                      TOPIC_ID, Collections.nCopies(3, new NewPartition(new int[] {1}, 1, 1)))))
          .image();

  @Test
  void countsNeitherDeletedRecordsNorCommitsBeyondTheEnd() {
    var report =
        new BrokerReport(
            List.of(
                createPartition(0, 0, 10), createPartition(1, 90, 100), createPartition(2, 0, 5)),
            List.of(createGroup(7, 20, 9)),
            true);

    assertThat(ClusterLag.combineReports(IMAGE, List.of(report), 1))
        .isEqualTo(
            new ClusterLag(
                List.of(new GroupLag("billing", "orders", 13, 10, 0)), Map.of("orders", 115L), 0));
  }

  @Test
  void prefersLaterOfTwoReportsAndStatesWhatIsMissing() {
    var deposed =
        new BrokerReport(List.of(createPartition(0, 0, 10)), List.of(createGroup(1, 0, 0)), true);
    var successor =
        new BrokerReport(List.of(createPartition(0, 0, 12)), List.of(createGroup(8, 0, 0)), true);

    assertThat(ClusterLag.combineReports(IMAGE, List.of(successor, deposed), 3))
        .isEqualTo(
            new ClusterLag(List.of(new GroupLag("billing", "orders", 4, 4, 2)), Map.of(), 1));
  }

  private static LedPartition createPartition(int index, long startOffset, long highWatermark) {
    return new LedPartition(new PartitionId(TOPIC_ID, index), startOffset, highWatermark);
  }

  private static GroupOffsets createGroup(long... offsets) {
    return new GroupOffsets("billing", TOPIC_ID, new int[] {0, 1, 2}, offsets);
  }
}
